# An abandoned TCP write replaced a later write

**Found by** a review of fencing, and reproduced by an independent check of client histories. A client sent a write to a paused gateway, filled the socket, closed it,
and wrote the block through another gateway. The first gateway then executed the old write.

**Cause.** A write that follows another session's write proceeds only if the client is still connected. The gateway asked its kernel, but the client's FIN waits behind its unsent data.

**Fix.** A closed socket answers any data with a reset, and an open one acknowledges it. If a connection has several unanswered requests of 32 KiB together, such a write
first takes its position in the volume's order. It then waits until TCP acknowledges a byte that was sent after that. NBD has no unsolicited message, so the gateway sends the first
two bytes of the next reply's magic number. A later write also waits for a running, overlapping write of such a connection.

Closing every connection with a backlog when another one writes was rejected, because `nbdcopy` and other multi-connection clients are always in that state.

**Cost.** One round trip for those writes, and a client that sends nothing while it receives a reply pauses for one write's latency. A sole writer and unix sockets pay nothing.

**What no server can fix.** Behind a proxy, the proxy's socket is open and acknowledges the probe. A client that is cut off looks like a slow one, and its write may arrive before its FIN. Both need `volume fence`.

**Test.** `test_abandoned_write_replaces_a_later_write.py`, which also checks the replies of probed clients, with and without TLS and structured replies.

An independent test of this fix got ENOSPC on a healthy cluster by opening connections in a loop. Each open revoked the position of a probing write, and the fourth probe had no byte of the magic number left.
An open now leaves the recent tokens of other sessions alone.
