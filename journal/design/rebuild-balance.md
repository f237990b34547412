# Rebuild balance on small and disturbed clusters

## Problem

The independent check found 1.8 to 2.6 fair shares on 13 machines, and up to 6.4 after machines had returned half rebuilt. The
docs were first narrowed to 16 machines, which the requirement does not allow. Two more figures had no explanation: 1.89 shares
with Clay on `literal`, and 3 fragments on one disk in a disturbed rebuild on 950 machines.

## What is possible

With 13 machines, a lost fragment can go to the one machine that its stripe leaves out, or to the failed disk's machine. Moving
other fragments first does not help: afterwards one of those two machines still holds a fragment that it lacked. By Hall's
theorem, a bound can be met exactly if every set of machines can take the fragments that are confined to it.
`tests/unit/placement/disk_failure.h` tries all sets, and `experiments/placement/measure_small_clusters.cc` compares the planner with it.

Worst ratio of 20 failures on the real initial map, with chunks at random positions: greedy plan / with augmenting paths. In
brackets are the failures above 2 for each of the two, and those where no plan meets 2.

| Cluster | Weights | 1.4 fragments per disk | 4 | 200 |
|---|---|---|---|---|
| 13 x 1 | equal | 3.06 / 3.06 (7, 7, 7) | 2.31 / 2.31 (4, 4, 4) | 1.25 / 1.25 |
| 13 x 2 | equal | 3.47 / 2.08 (16, 12, 12) | 1.92 / 1.68 | 1.54 / 1.50 |
| 13 x 4 | equal | 2.12 / 2.12 (16, 3, 3) | 1.96 / 1.47 | 1.59 / 1.50 |
| 13 x 12 | equal | 2.13 / 1.42 (3, 0, 0) | 1.49 / 1.49 | 1.55 / 1.50 |
| 14 x 1 | equal | 2.05 / 1.37 (4, 0, 0) | 1.39 / 1.39 | 1.08 / 1.08 |
| 16 x 1 | equal | 2.05 / 1.36 (2, 0, 0) | 1.17 / 1.17 | 1.05 / 1.05 |
| 13 x 2 | 1 and 2 in each machine | 3.00 / 2.57 (11, 4, 4) | 2.19 / 1.64 (5, 0, 0) | 1.65 / 1.49 |
| 13 x 12 | 1 or 2 at random | 5.28 / 5.28 (16, 12, 12) | 5.23 / 4.92 (18, 13, 13) | 5.18 / 4.96 (18, 13, 11) |
| 14 x 4 | 1 or 2 at random | 2.96 / 2.12 (7, 1, 1) | 2.66 / 2.28 (10, 2, 2) | 2.45 / 2.15 (6, 1, 1) |
| 16 x 2 | 1 or 2 at random | 3.00 / 2.00 (1, 0, 0) | 2.11 / 1.76 (1, 0, 0) | 2.17 / 1.90 (1, 0, 0) |

Of all 4,240 failures, 367 cannot meet 2. The greedy plan missed 530, and the new one misses 369. In the other two, the optimum is within
0.11 of the bound, and the pieces were too coarse. Real chunks are spread more evenly than these, because writers prefer empty disks.

A plan that ends between 2 and 2.5 shares is therefore made again, with pieces a quarter as large and 10 times the search. Of 300 failures on 13 x 12 disks of random weight with 200 fragments each,
148 can meet 2. The planner missed 15 of those, by up to 0.03, and now misses 3, by up to 0.004. That costs more ranges in such rebuilds. Pieces a sixteenth as large were worse, because the search reached its limit.
`SmallClusterRepairTest.BoundIsMetAlsoIfTheOptimumIsJustBelowIt` has both former misses, and `test_small_machine_takes_over_twice_its_share.py` compares a real rebuild with its optimum.

## Causes

Each has a test in `RebuildBalanceTest`, which runs the placement service on the simulator. The ratios are those of that test, with
only this change switched off and on.

| Cause | Change | Ratio |
|---|---|---|
| The greedy pass filled the failed disk's machine with pieces that had another target. | Augmenting paths from the busiest disk | 2.41 / at most 2 |
| A plan after a target's silence knew only the unfinished moves, so disks that had finished looked idle. | The queue counts finished bytes. | 1.96 / 1.47 |
| A new leader did the same. | Those counts are stored. | 2.44 / 1.47 |
| A disk whose measurement timed out was not asked again. After one stall no disk was left, and all ranges were planned as empty. | Such a disk is only the last choice, and there are 5 attempts. | 3.24 / 1.08 |
| No piece was smaller than 1/16,384 of a disk's capacity, so a nearly empty large disk was not split. | The limit follows the bytes that it holds. | 5.59 / 1.86 |
| A disk that returned half rebuilt stayed emptier, so most stripes left out its machine. | Below 16 machines, its return starts a rebalance. | 3.86 / 1.43 |

The last change can write more than was lost, so larger clusters, which have enough other targets, still move nothing back.

## The two unexplained figures

The logs of both runs are gone, so their causes are not confirmed. Clay is not the cause: `literal --fault pause` gave 1.26 on 32 real
machines with the old planner, and 1.26 on 100 simulated ones. Both runs were disturbed, by a load average of up to 115 and by 471 silent
machines, and the second to fourth causes need just that.

`spread --mixed-weights --lost-mib 512` with all 200 machines on 3 cores showed the third. The starved leader changed 7 times in three rebuilds.
The fragments per disk then had a Poisson distribution (1,552, 683, 145 and 17 disks got 0 to 3), because each plan was even only by itself.

| Counts of finished bytes | Leader changes | Shares in three rebuilds |
|---|---|---|
| In memory | 7 | 1.00, 2.00, 3.00 |
| Stored once per second | 12 | 1.01, 2.00, 3.00: a term's work often took less than that |
| **Stored with the commits, at up to 100 KB/s** | 9 | 1.01, 1.01, 2.00 |
| The same, with the nodes at a lower priority | 0 | 1.00, 1.00, 1.00 |

Each row is one run. The counts can still lag, by 0.24 s with 2,400 disks. A new plan balances the machines' remaining work, not their
totals, so after leader changes the busiest machine had received up to 2.7 times the mean.

## Options that were not built

- **Limit how often a small machine is left out.** One of 13 machines with half the weight would have to be in about 76% of the
  stripes, not 48%. It would fill first, and the cluster would have to refuse writes at 63% of its capacity.
- **Maximum flow.** It is exact only if a piece can be divided, and each division is a new range for ever. Paths over whole pieces are
  exact for pieces of equal size, and otherwise ended at most 0.25 shares above the optimum or 1.5.

## Wrong guesses

- Paths first had to end below the maximum on every disk. A path through a second disk at the maximum was then missed, which cost up to 0.58 shares.
- Reassigning to any machine above 1.5 shares took the busiest machine to 1.33 times the mean at 200 x 12 with mixed weights.
  That is now allowed only above 1.75.
- Unequal bytes per range and the initial map were suspected. With equal machines and 10 or more fragments per disk, neither matters.
