# Takeovers exceeded the gateway's memory

**Found by** an independent test of takeovers. The first of 24 gateways to return from a power loss took over every journal, and used 6 GiB of its 3.75.

**Cause.** It read all journals at once, and each stays in memory until its blocks are adopted and flushed.

**Fix.** A thread runs 48 takeovers at a time. Each reads one page per disk, which fences it and starts the lease wait, and only 2 read further. A slot is held until
the recoverer's own journal is within its limit again. One low limit for all was rejected: small journals would wait for their leases one after another.

**What remains.** A slot is also released after 30 s, and without a write quorum, so that a stuck takeover blocks no reads of other volumes. Memory is then not bounded.

**Cost.** Large journals wait for each other. **Test:** `test_takeovers_exceed_gateway_memory.py`.
