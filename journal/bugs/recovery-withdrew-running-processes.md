# A recovery took running nodes and gateways out of service

**Found by** independent model-run tests. It was a regression of [the protection against rehearsals](rehearsal-replaced-the-control-state.md).

**Symptom.** After `strew recover`, 3 nodes that reached the gateways but no controller were unused, and writes got ENOSPC. The volumes of such a gateway hung at the other gateways,
and commands on them failed, some with "address '' is not HOST:PORT".

**Cause.** Every recovery withdrew the addresses that had not reported, since its disks might be copies. Only a direct heartbeat restored one.

**Fix.**

- A recovery withdraws nothing if a read quorum of the holders was fenced by the very processes that the state records, by address and start ID. Copies are opened by other processes, and an original cannot continue after that fence.
- Otherwise a gateway also gets its address back once a write quorum of a lane reports its lease renewals. An original's gateway never renews at a rehearsal's nodes.
- A call to a withdrawn address fails with "its gateway has not reported since the recovery".

**Options that failed.**

| Option | Why not |
|---|---|
| Comparing only the addresses | A rehearsal can override the host names of its copies, while the other names still lead to the original. |
| Probing the withdrawn address | The original's node answers with the recorded start ID and disks, exactly like a node that is only cut off. |

**What remains.** If 5 or more holders have restarted or are absent, a node that reaches no controller stays unused until it does.

**Cost.** None is known.

**Tests.** `ClusterCopyTest.RecoveryOfTheRunningOriginalKeepsCutOffNodesAndGatewaysInService`, `CutOffGatewayGetsItsAddressBackByRenewingItsLease`, and
`ControlRecoveryTest.SnapshotWaitsForAnOwnerThatHasNotReportedSinceTheRecovery`. `RehearsalUsesNoAddressOfTheOriginal` is unchanged.
