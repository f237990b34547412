# Takeovers exceeded the gateway's memory

**Found by** an independent test of takeovers. The first of 24 gateways to return from a power loss took over every journal, and used 6 GiB of its 3.75.

**Cause.** It read all journals at once, and each stays in memory until its blocks are adopted and flushed.

**Fix.** A thread runs 48 takeovers at a time. Each reads one page per disk, which fences it and starts the lease wait, and only 2 read further. One low limit for all was rejected: small journals would wait for their leases one after another.

The first version released a slot after 30 s, and without a write quorum, so that a stuck takeover blocked no other for long. Memory was then not bounded, and two
stuck takeovers still delayed all others by 30 s. Now a takeover that has read its journal exchanges its slots for a reservation of its estimated size, out of
512 MiB, and keeps them if that does not fit. The reservation lasts until its blocks are flushed.

**What remains.** After the adoption, the resolver of undecided blocks keeps a whole journal in memory until its decision, outside that bound. I first extended the
reservation to that time. An independent test of the fix found that 3 such journals then made a fourth volume wholly unavailable despite a write quorum, so that was undone.
A fix must drop the payloads while it waits, and read them again, one journal at a time.

**Cost.** Large journals wait for each other. Without a write quorum nothing is flushed, so the volumes of the journals beyond that bound cannot be read.
**Tests:** `test_undecided_journals_block_other_takeovers.py`, and `test_takeovers_exceed_gateway_memory.py`, whose case `undecided` is expected to fail.
So is `test_full_journals_stay_unreadable_without_a_write_quorum.py`: with 9 machines, 2 of 8 volumes with journals of 120 MiB could not be read.
