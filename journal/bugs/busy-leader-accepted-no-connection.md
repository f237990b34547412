# A busy leader accepted no connection

**Found by** a power cut of [1,000 stand-in machines on VMs](../design/thousand-machines.md#1000-machines-on-39-vms). 634 nodes registered in the leader's first 3 seconds, and none of the other 366
in the next 3 minutes. Only 1,703 of 8,000 gateways opened a journal. The leader logged no error, its handshake threads were idle, and its own probes reached those 366 nodes.

**Cause.** A listener accepted one connection per iteration of its event loop. After a power loss the leader's iterations take hundreds of milliseconds, so it accepted a few connections
a second from a queue of 4,096, each long after its client's timeout of 3 s. Clients that were connected stayed so. This is inferred from the logs and the code: the queue itself was not looked at.
The first guesses were the registration's probe of 1 s, and clients that skip a controller after a timeout. Neither explains that no attempt at all succeeded.

Before that, all three controllers had evicted handshakes for 45 to 70 s, where 9,000 of them need 11 s of their threads. Beyond 2,048 handshakes each new one evicted the oldest, which was the
nearest to its end, and keys were computed for clients that had given up.

**Changes.**

| Change | Reason |
|---|---|
| A listener takes up to 1,024 queued connections without returning to its loop. | The rate no longer depends on the length of an iteration. |
| A client that has proved its key is not evicted. | The limit is against peers without the key. |
| A thread of a server computes 32 TLS handshakes at a time, and drops one that has waited for 2 s. | The proofs stay fast, and every key is computed for a client that still waits. |
| The leader stops counting a lane's renewals once the result is known. | Each tick looked up 36 members of each of 8,000 silent journals. It is now 9. |
| A gateway that starts has 32 pages of the map in flight instead of 8. | The first one needed 66 s for the map. Every page waits for an iteration of the leader. |

Each of the first three has a unit test. At 1,000 machines clients now connect, but [the power loss still does not end](../design/thousand-machines.md#the-second-run). On 4 cores of a host with a load average of 100, the power loss at 200 machines still did not end.
