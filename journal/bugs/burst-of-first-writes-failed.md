# A burst of first writes failed, and live gateways were taken over

**Found by** two runs with 1,600 gateways on separate VMs, in which most writes failed for minutes and 358 live gateways were taken over. Their hosts were also [out of memory](../design/gateway-memory.md).
In a third run, one host of 50 lost processor time while its link was saturated: 90,020 writes failed, and one gateway was taken over.

**On one host,** 256 gateways and 80 nodes with TLS share 8 cores, and 2,048 volumes each write 512 KiB twice. That needs about 27,000 new connections, at about 7 ms each with the host's P-384.
100 gateways with 100 nodes were only slow. One run each, beside other load:

| | Before, with the smaller heap | After |
|---|---|---|
| Writes | All of the first 2,048 got ENOSPC | All 4,096 succeeded, in 63 s. The slowest took 45 s. |
| The gateways' failed connects | 262,554 | 0 |
| Their connections that were closed as silent | 4,417 | 0 |
| Chunks encoded | 9,598 | 4,096 |
| Lanes retired | 468 | 84 |

The last two fixes below came after that run, and have only simulator tests. The others were not measured one by one. Two runs with all fixes had no failed write either, and took 107 and 77 s.

**The takeovers were not reproduced,** on real processes or in the simulator. With round trips of 2.6 s the simulator showed the failed writes and 2.6 times the bound on renewals, but the nodes still reported those renewals.
The hosts' lack of memory remains the likeliest cause of the 358.

| Cause | Fix |
|---|---|
| A server took its TLS slot before the client had one, and gave it up after 100 ms. Key agreements then ran unbounded, and delayed the cheap proofs and all fragments of that thread beyond their timeouts. | It waits for the client's hello, and starts one per iteration of its loop, in order. |
| A handshake was dropped after 2 s in the server's queue, or 3 s at the client. Its chunk failed, and the next attempt chose 12 other nodes. | After the proofs, both ends wait 2 minutes. The server skips a client that has closed its connection. |
| The wait for a slot counted against a call's timeout and a write's deadline. | It counts as progress while the client's other handshakes succeed. |
| A lane's connections waited behind those for chunks. Its members then looked dead, and new lanes needed more connections. | The foreground has its own slots. |
| A renewal's answer after 1.5 s was dropped, and an append's after 2 s. With longer round trips no batch was sent, and the gateway stopped its heartbeats as if it were cut off. | An answer to an earlier call on the connection restarts those timeouts, until a later call is answered. A gateway with such progress keeps its heartbeats. The probe of a controller follows the same rule. |
| Without a lease, a gateway renewed every 100 ms on all lanes, which is 15 times its usual rate. | Between the regular probes, it skips the members with an unanswered renewal. |
| Packet loss on a gateway's own link silenced connections for 4 s, and they were closed and opened again. | Once 3 connections of a thread have resumed late within 5 s, it waits 12 s, and its renewals and appends do not time out. |
| At round trips above 20 ms, every read's confirmation was hedged. | While nearly all are that late, the hedge waits 250 ms. |

**Open: a burst of large reads.** After the last run, 2,048 reads of 1 MiB at once, beside the merges of the short chunks, took up to 140 s, and 361 got EIO because their fragment reads timed out. None returned wrong data.
The gateways reconstructed 5,218 late reads, closed 2,108 connections as silent, and failed 2,298 connects. The guess is that reconstruction multiplies the load, and needs connections to 11 more nodes. The older code could not fill these volumes, so there is no comparison.

**Not changed.** The key exchange group stays with the host's OpenSSL configuration. A bound on concurrent connects, before the proofs, would let dead peers delay live ones.
The proofs still have 3 s, and a gateway whose process does not run for 4 s is still taken over, since it cannot be told from a paused one.

**Cost.** A peer that stops between its proof and the end of TLS fails calls by their own timeouts, or after 2 minutes, instead of after 3 s. For 5 s after a gateway's short partition has healed, it notices a further fault later.
**Tests:** `RpcOverloadTest`, `CongestedGatewayTest`, `ServerComputesNoKeysForAClientThatHasGivenUp`. The last replaces the test that a server sheds a handshake after 2 s.
