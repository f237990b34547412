# An abandoned TCP write replaced a later write

**Found by** a review of fencing, and reproduced by an independent check of client histories. A client sent a write to a paused gateway, filled the socket, closed it,
and wrote the block through another gateway. The first gateway then executed the old write.

**Cause.** A write that follows another session's write proceeds only if the client is still connected. The gateway asked its kernel, but the client's FIN waits behind its unsent data.

**Fix.** A closed socket answers any data with a reset, and an open one acknowledges it. If a connection has several unanswered requests of 32 KiB together, such a write
first takes its position in the volume's order. It then waits until TCP acknowledges a byte that was sent after that. NBD has no unsolicited message, so the gateway sends the first
two bytes of the next reply's magic number. A later write also waits for a running, overlapping write of such a connection.

Closing every connection with a backlog when another one writes was rejected, because `nbdcopy` and other multi-connection clients are always in that state.

**Cost.** One round trip for those writes, and a client that sends nothing while it receives a reply pauses for one write's latency. A sole writer and unix sockets pay nothing.

**A client that is cut off** was first thought to be beyond a fix. But if it has closed its socket, its kernel sends the queued writes after the partition, with the FIN behind them,
and answers a probe with a reset. Only the backlog is not visible. So a write after another session's write now also probes if the last proof of an open socket is over 100 ms old.
That costs a contending connection at most 10 further round trips a second.

**What no server can fix.** Take two runs. In the first, a client sends A to a proxy, closes, and writes B on a second connection. After B's reply the proxy delivers A.
In the second, a client with two connections writes B on one, and after the reply A on the other. The gateway receives the same bytes at the same times, and the proxy's kernel
acknowledges every probe, so it must treat them alike. The second run requires A, and the first B. NBD has no request that a server can send, no write identity and no client identity.
Refusing A in both would fail every client with several connections, and every cancelled migration. A client that is only presumed dead, and has closed nothing, is the second run.
Only the party that gave up the connection knows, and `volume fence` is how it tells.

**Test.** `test_abandoned_write_replaces_a_later_write.py`, which also checks the replies of probed clients, with and without TLS and structured replies.
A pacing rate on the client's socket stands in for the partition. The case of a proxy passes with a fence, and is expected to fail without.

An independent test of this fix got ENOSPC on a healthy cluster by opening connections in a loop. Each open revoked the position of a probing write, and the fourth probe had no byte of the magic number left.
An open now leaves the recent tokens of other sessions alone.
