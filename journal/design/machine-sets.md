# Balanced machine sets

## Problem

Each of the 960,000 ranges of 200 machines had its own random 12 machines. That covers a quarter of all combinations of 5 machines, so 5 that die together lost data
in 25% of cases. Random layouts also left the busiest sender of a disk's rebuild at 1.21 times the mean, and that sender sets the rebuild's end.

The two limits pull against each other. A set has 792 combinations of 5, so the risk is at least proportional to the number of sets, and 0.2% allows 6,400. A pair
of machines shares a whole number of sets, so with a mean of 16 the best possible sender is 16/16 and the next 17/16 = 1.06. With 8 per pair it would be 1.125.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How many sets | 16 per pair: 4,824 at 200 machines, 120,000 at 1,000 | 24 per machine at every size gives 3.2 per pair at 1,000. In the model of the design, 2,400 and 1,200 sets had senders of 1.27 and 1.49. |
| Building them | Greedy, then swaps of members between sets for each pair above 17 | Greedy alone gave 1.14 in that model. With swaps, no pair is above 17 without racks or with 20, and 12 of 19,900 are with 10 racks. |
| The disk within a machine | Drawn from the machine's virtual points, under a load bound within the set | An unbounded draw leaves 265 +- 16 ranges per disk and other machine, which is today's 1.21 again. |
| Order on the ring | Range `i` has set `i` modulo their number | One arc per set would identify the sets without a search, but scrub would then load 12 machines at a time. |
| Storing the sets | Not at all. The rebalancer recognizes them: a moved range still shares 10 or 11 machines with its set. | A stored list needs a format, pages and a version gate, and can disagree with the map. It would save 1 s per plan. |
| Targets of a rebuild | Any machine, as before | One target per set would add a tenth of the risk per disk. But a target would read from 11 machines instead of 150, so one slow source would double its time. Not built. |
| Targets of a drain | One machine per set, up to 1.5 times its share | Scattered like a rebuild, a machine's drain would leave 0.48% instead of 0.16%. |
| New machines | They replace members of whole sets, chosen by load and by pair counts | Single ranges, as without sets, would add a set for each. |
| An additional disk in one machine | The machine joins more sets, and its disks exchange ranges: 1.87 disks of copies | Giving the new slots to the new disk alone copies 1.0, but 24 sets would send its rebuild, and some machines two or three times their share. |
| Existing maps | `strew placement rebalance`, with a durable marker | `strew disk rebalance` is in scripts, and must not start to move two thirds of the data. |

Below 32 machines there are no sets: 256 sets cover about two thirds of the combinations there, and P7 needs varied layouts for its targets.

## Measurements

`experiments/placement/compare_machine_sets 200 10 sets` and `random` run the product's builder, repair planner and rebalance planner on the full map of 200 machines
with 12 disks in 10 racks, 70% full. Ranges are not split, which they are not at that size. The sender is the busiest over the mean: averaged over all disks, and for
the worst disk. Moves are in disks' worth of data. Each change starts from the first map.

| Change | 5 lost: random, **sets** | Sender: random | Sender: **sets** | Moved: random, **sets** |
|---|---|---|---|---|
| First map | 25.3%, **0.151%** | 1.21, 1.33 | **1.09, 1.15** |  |
| 50 disks rebuilt, one after another | 25.3%, **2.57%** | 1.22, 1.34 | **1.12, 1.20** |  |
| ... and replaced | 25.5%, **0.151%** | 1.21, 1.32 | **1.09, 1.15** | 50.0, **49.8** |
| ... and `disk rebalance` | 25.5%, **0.151%** | 1.21, 1.32 | **1.09, 1.15** | 0.0, **0.0** |
| A machine rebuilt | 25.8%, **0.478%** | 1.21, 1.33 | **1.09, 1.16** |  |
| ... and replaced | 25.2%, **0.151%** | 1.21, 1.33 | **1.09, 1.15** | 12.0, **12.0** |
| ... or `disk rebalance` | 25.8%, **0.154%** | 1.21, 1.33 | **1.12, 1.19** | 0.4, **11.9** |
| A machine drained | 25.8%, **0.157%** | 1.21, 1.32 | **1.15, 1.23** |  |
| A disk added | 25.2%, **0.151%** | 1.21, 1.36 | **1.11, 1.21** | 1.0, **1.9** |
| A disk added to each machine | 25.5%, **0.151%** | 1.21, 1.34 | **1.09, 1.18** | 184.6, **183.7** |
| A machine added | 24.8%, **0.147%** | 1.21, 1.32 | **1.09, 1.16** | 11.9, **11.9** |
| 20 machines added | 16.5%, **0.0931%** | 1.27, 1.42 | **1.15, 1.23** | 218.2, **218.1** |
| 200 machines added | 0.91%, **0.0183%** | 1.51, 1.83 | **1.23, 1.36** | 1200.0, **1198.3** |
| First map, machines of 1, 1.5 and 2 times the weight | 24.2%, **0.15%** | 1.52, 1.71 | **1.41, 1.47** |  |
| ... and a tenth more | 15.8%, **0.0931%** | 1.60, 1.84 | **1.44, 1.55** | 333.0, **332.2** |

- The worst disk's fill is within 0.5% of its share with random layouts. With sets it is within 0.9%, and 1.7% after doubling, because a machine's load changes in steps of 1/288.
- The first map takes 2 s of CPU time with either. A plan takes 1 to 4 s with sets, and 15 to 30 s without.
- Converting the random map copies 1,541 of 2,400 disks, and ends at 4,917 sets, 0.153% and a sender of 1.14.
- With machines of unequal weight, the largest sends 1.33 times the mean whatever the placement.
- Rebuild time was not measured on real processes here. A Clay rebuild reads from all 11 survivors, so its time follows the busiest sender.

**A small rebuild cannot show 1.09.** The `spread` benchmark loses 7,800 fragments at random positions, so a machine sends 430 +- 21 of them even from a perfect map.
The largest of 199 such counts is 1.13 times the mean. A full disk has 2,000 times as many.

## Wrong guesses

- After 50 replacements, 2,000 ranges stayed outside their sets, and the risk was 0.195%. Three rebuilds had moved each, so they shared only 9 machines with their set.
  They are now matched in a second pass, down to the overlap that is unlikely by chance: 6 machines at 200. One pass with that threshold could merge the set of a lost machine into another.
- Expansion first weighed only the pairs of the joining machine, linearly. 20 added machines then left a sender of 1.28, as without sets. With the builder's steep cost
  for both machines it is 1.15.
- A growing cluster first split each set into alternate ranges. Those are not even over a member's disks, so donors' disks ended up to 8% from their shares at 80 machines. Consecutive ranges give 2%.

## Limits

- Between a rebuild and its replacement, each disk adds 0.05 points. Nothing restores the sets of a machine that is never replaced until `strew disk rebalance`.
- Journal lanes are further random sets: up to 4,800 at 200 machines, which hold only the last seconds of writes. `strew placement show` does not count them.
