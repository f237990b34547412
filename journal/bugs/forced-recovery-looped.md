# `recover --force` started a new epoch every 3 s

**Found by** independent model-run tests. The nodes started once with blank disks, and then with the originals. The control plane stayed down, and `strew recover --force` never returned.

| Cause | Fix |
|---|---|
| The leader committed a change of holders to the blank disks, although no current holder could confirm it. From then on the state needed a quorum of the blank disks. | No change begins without a write quorum of the current holders. The originals' return now needs no recovery. |
| After the recovery, the leader needed 5 checked machines. A node that was registered but never answered waited for a confirmation, which needs that proof, before it counted. | A machine counts as soon as its version is checked. |
| Each timeout of the request started another recovery, also with fewer than 5 nodes running. | A current state without holders gains nothing from a recovery. The request is refused with what the leader waits for. |

**Cost.** None is known.

**Tests:** `StartWithBlankDisksNeedsNoRecoveryOnceTheOriginalsAreBack`, `ForcedRecoveryCountsNodesThatAwaitTheirFirstReply` and `ForcedRecoveryWithTooFewNodesStartsOneEpoch`.
