# I/O limits of a volume

## Problem

A limit has to hold for all connections of a volume, which may be on several gateways, and through a change of owner. It must
cost volumes without one nothing. A client with a deep queue and a low limit waits for longer than the 20 s after which a
write fails, and a limit must never cause an error.

## Options

They were compared on paper.

| Option | Verdict |
|---|---|
| A bucket in each gateway, with a share of the limit | Not built. The shares need a protocol of their own, and are wrong during every migration. |
| The owner delays the request itself | Not built. A forwarded write carries a deadline that safety depends on, so it would fail or end its session. It would also hold an RPC handler and its payload at the owner. |
| Requests poll the owner's bucket | Not built. Local requests would win every race against forwarded ones. |
| Every request reserves a start time when it arrives | Not built. A queue of 64 MiB at 1 MiB/s would book a minute ahead, which a raised limit or a closed connection could not undo. |
| **At most 16 requests or 1 MiB per gateway hold a start time, and wait where they arrived** | Chosen. Gateways take turns, and the wait comes before the request's timeout, token and latency measurement. |

Forwarding costs one more round trip per request, only for a volume with limits, and only until the handoff. Without limits
the cost is one virtual call and one branch; no coroutine is added. That cost was not measured.

The burst is 100 ms, QEMU's default. A second's burst would let a limited volume delay its neighbors as an unlimited one does.
A request is charged after it is admitted, so that one large request on an idle volume does not wait. The buckets start empty,
so a handoff forgives at most one request.

## Results

`LimitsTest` measures, in simulated time, a rate within 3% of the limit with three connections on two gateways, after changes
under load, through a handoff and after a takeover, and no error with a queue of 64 s.

## A wrong guess

The burst test first counted 211 requests where 220 were expected, and writes in flight were suspected. The test had reset
its counter after ten reads had already completed from the memtable without suspending.

## Open

A client that is killed while its connection is under back-pressure is noticed only when a reply fails. Under a limit the next
replies are further apart, so its last few writes may start that much later.
