# Comparing status with the disks in the simulator

Several bugs had one form: status took a missing report for health. `StatusMonitor` therefore polls status 4 times per simulated second, in every random run and in `RedundancyTest`.
It takes the acknowledged batches and chunks from the wire, and their holders from the nodes' indexes. It fails after 7 consecutive replies that overstate the redundancy of a needed
stripe, list no problem although it exceeds the rack limit, or call data unreadable while no chunk is.

Each bug below is an entry of `scripts/plant_bugs.py` that counts only the monitor's own report. They were measured by linking each planted file into `simulation_test`.
The monitor counts a corrupt fragment once a test tells it that the cluster has detected it.

| Fix switched off | The monitor reports it in |
|---|---|
| [Released volumes](../bugs/unchecked-chunks-after-release.md) | `ReleasedVolumeIsDegraded*` |
| [Undecodable chunks](../bugs/undecodable-chunk-at-health-ok.md) | `UndecodableChunkOfAHeldRange*` |
| [Unreported writes](../bugs/tolerated-failure-count.md) | `GatewayWithoutAReport*`, and earlier in 1 of 10 random seeds |
| [The rack limit](../bugs/rack-limit-after-outage.md) | `LanesThatWereDrawnInARackOutage*`, and earlier in 1 of 10 random seeds |
| [The machine of a copy's source](../bugs/sources-of-pending-copies.md) | `FragmentThatIsRebuiltOnTheMachineOfASource*` |
| [Forgotten corruption](../bugs/forgotten-corruption-report.md) | `ReportedCorruptionCounts*` |
| [Rollbacks that a gateway does not see](../bugs/rollback-unseen-by-gateway.md) | `ChunkWriteThatSpansARollback*`, `RollbacksCountAgainstTheBatches*` |
| [A corrupt slice](../bugs/corrupt-slice-behind-a-partition.md) | `CorruptSliceOnANode*` |
| [The rollback of a copy's source](../bugs/sources-of-pending-copies.md) | `RollbackOfADiskThatIsOnlyASource*` |

The last one was not found while the disk was also a member of other ranges. That test therefore drains it.

## A marginal overload test

These changes shifted the simulator's random numbers, and `OverloadTest.LargeReadsKeepTheirThroughput/Links` then reached 0.896 of its peak, against a limit of 0.9. It failed in 4 of 12 runs with
6 seeds, and passes again since another unrelated change. The test is unchanged, and the cause is not fixed.

Uneven placement was the wrong guess: 4 times the chunks, and then the default number of ranges, failed as often. No read is reconstructed. Some links stand nearly idle for 4 to 12 s although reads wait for them.
The likely cause is that a gateway's grants are all taken by the busiest links. The [cause](../bugs/simulated-limits-depend-on-the-trace.md) was the order of the grants, and has been fixed since.
