# A gateway whose clock stops

A lease is timed on the owner's clock. A VM that is suspended with its clock resumes with up to 3 s of lease, although another gateway has taken its
volumes over and written to them. `SuspendedGatewayTest` reproduces the stale read; a snapshot keeps the old chunk readable.

| Option | Verdict |
|---|---|
| Confirm every read with the lane | Closes it, for a round trip to 8 machines per read. |
| A second local clock | `CLOCK_REALTIME` stops too, until an agent sets it. The RTC has seconds, and `/dev/ptp_kvm` needs root and KVM. |
| Fragment reads name their journal, and nodes refuse closed ones | Only a lane's members know of a fence. All nodes would have to confirm it before a takeover ends. |
| **Each response carries the server's clock** | It fits an unused header field. The server reads its clock once per response, and the client once per 32 ms and connection. |

A peer's clock cannot advance between two responses by more than the local time from the first request to the second response. If it does, the lease
is not used until a renewal that began afterwards has succeeded. A false alarm therefore costs one round trip, and the rule needs no allowance for drift.

A long suspension also resets the connections, and a read is resent on a new one, which has nothing to compare with. Keeping each peer's clock across
connections would still miss a peer that was never contacted, and the 16-bit field wraps after 35 minutes. So the first response of every connection
counts as an alarm.

This mechanism has been replaced by [a confirmation of every read](../bugs/suspended-gateway-served-a-stale-read.md), because of what follows.

## What remained

A read from the memtable, of zeros or from read-ahead exchanges no message. A process that was frozen together with its clock is in exactly the state of
one that was not, so no local check can refuse that read in one case and answer it in the other. It can be stale until the next response of any peer.
Heartbeats bound that by 250 ms and a round trip. A gateway that resumes without a network gets none, and serves such reads for the rest of its lease.
