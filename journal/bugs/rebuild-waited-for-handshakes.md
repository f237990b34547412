# A rebuild waited for connections that took 500 s to open

**Found by** [a run on 1,000 real nodes](../measurements/thousand-real-nodes.md). A disk that failed within 500 s of the start was rebuilt up to 3 times slower, and the senders that were still in their handshakes were reported as late.

**Cause.** Each heartbeat's reply named one peer, so a node connected to two machines per second, whatever a handshake cost. A peer that had missed one echo, as in a reboot, was dropped until its next turn, up to 500 s later.

**Fix.**

- A node that lacks peers, and is ready for more, says so in its heartbeat, and gets 32 addresses in the reply. A new leader sends no list to nodes that have it.
- The node connects to one peer at a time, and pauses twice as long as that took. So the pace follows the processors and the peers' load, and is never below the former one. With handshakes of 7 ms, 1,000 peers take an estimated 21 s.
- It tries an unreachable peer again by itself.
- A listing or read that has waited for a handshake is not reported as late.

| Option | Verdict |
|---|---|
| All connections at once | Rejected on paper. After a power loss, a million handshakes would compete with those of the gateways. |
| The leader announces each machine that returns | Rejected on paper. All nodes would connect to it within half a second. |
| A cheaper key exchange than the system's P-384 | Not changed: the group is the system's policy. |

**Cost.** Two fields in the heartbeat, which an older peer ignores; it then keeps the former pace. For the first seconds after a start, a node is in a handshake for a third of the time.
A failure in those seconds still needs handshakes. The time at 1,000 real nodes was not measured again.

**Tests.** `StandbyConnectionTest.AllNodesOfALargeClusterAreConnectedWithinSeconds` and `RepairWorkerTest.SourceIsReportedAsLateUnlessItsHandshakeIsTheCause`.
