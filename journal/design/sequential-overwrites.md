# GC under a sequential overwrite

## Problem

1 MiB sequential writes over aged volumes ran at 0.26 to 0.29 of [the peer's rate](large-writes.md#beside-the-peer), against 0.7 to 1.2 on fresh ones. Random writes spread each chunk over its whole volume,
so a sequential pass empties no chunk until its end, and GC moved about half a block per block written. All of those blocks were overwritten within the same pass.

## Roofline

By the slope between the old and new runs below, a moved MiB costs about twice the processor time of a client's fresh MiB. It is read in scattered runs, and has up to 256 extents.
Its profile is flat: no function of ours has over 2%. So the rate over the fresh one is about 1 / (1 + 2m), with m blocks moved per block written. **Even m = 0 would only reach the fresh rate**, which is not 1.5 times the peer's.

## Options

`compare_overwrites` in `experiments/garbage_collection` has two volumes of 1,816 MiB at 70% live data, and paces GC as the product does. It ages them with uniform writes, and then overwrites them once.
The figures are blocks moved per block written. Each variant moves 0.99 to 1.01 during the random writes.

| Variant | First fifth | Whole pass |
|---|---|---|
| Before: steps of 2 chunks | 0.95 | 0.52 |
| **Steps of 4; of 8 chunks, each sorted by address** | 0.79; 0.69 | 0.43; 0.39 |
| The victims of a pass ordered by address instead of age | 0.86 | 0.49 |
| Chunks that die by themselves reduce the backlog | 0.94 | 0.49 |
| Flushes sort 2; 3 chunks together | 0.88; 0.80 | 0.44; 0.40 |
| The score that sets the pace is capped at 1 | 0.92 | 0.39 |
| The cap, and no victims within 6% of the volume ahead of the writer | 0.93 | 0.39 |
| The cap, and steps of 4 | 0.72 | 0.28 |
| The cap, and steps of 8 | 0.64 | 0.22 |
| The cap, and steps of 16 | 0.53 | 0.18 |
| The cap and 8, with victims by address | 0.59 | 0.21 |
| The cap and 8, with the credit for dead chunks | 0.53 | 0.19 |
| The cap and 8, without victims within 15% ahead | 0.65 | 0.20 |
| The cap and 8, with flushes of 2; 3 chunks | 0.59; 0.53 | 0.15; 0.12 |
| At 50% live data: before; the cap and 8 | 0.38; 0.04 | 0.27; 0.07 |
| At 80% | 1.50; 0.91 | 0.74; 0.34 |
| The cap and 8, with volumes of 12,000 MiB | 0.63 | 0.21 |

- **The pacing was half of the problem.** Cheap victims make GC keep more space free, up to 13%. Here they would go on to die for nothing. But [other gateways need that space](#the-cap-was-built-and-removed).
- What counts is the number of chunks that are sorted together, not their share of the volume. So the gain holds for large volumes.
- **Wrong guess:** that GC should skip what is just ahead of the writer. A chunk is spread over too much of the volume for that to matter, and with 15% the model ran out of victims.
- Sorted flushes gain most per chunk, but were not built. To sort 3 chunks, a volume must flush half of its memtable early, and a shorter journal [raises the cloud load's amplification](garbage-collection.md#the-bound-of-separation).
  A gateway with many volumes flushes under one chunk of each anyway.
- Steps of 16 would double GC's memory, or leave one step in flight.
- `compare_layouts` gives the cloud load 1.60 with steps of 8, against 1.60 to 1.62 with 2. So its target of 1.5 is still missed.

## Design

- A step takes a quarter of GC's space budget, from 2 to 8 chunks. At most 16 are in flight, as before. It reads and writes 2 chunks at a time, and one more for each chunk of backlog.
  So clients meet the same bursts as before.
- A delayed write resumes when the backlog is back within its allowance. At the highest pressure one write of 1 MiB reserves the longest delay, 250 ms, so a whole queue slept long after GC had caught up.

## The cap was built and removed

It applied to a volume whose writes had advanced through a 32nd of its data, and let the free space fall to 2.5 to 5%. **Wrong guess:** that this is safe because GC keeps no more at 70% live data anyway.
A gateway's backlog delays only its own writes. When a second gateway filled a new volume meanwhile, the first held all the garbage and collected it too late. The used space rose from 87% to 94 or 95% in four runs,
and in one the cluster became read-only and **purged an entry of the trash**. Without the cap it never rose above its start. The model and every run below had one gateway, so none could show this.
`AgedVolumeTest.SequentialOverwriteLeavesSpaceForAnotherGateway` has 20 blocked writes with the cap, and none without. A safe cap needs back-pressure between gateways.

## Results without the cap

The model promises 0.43 with steps of 4 and 0.39 with 8, against 0.52. `AgedVolumeTest` had 0.39 against 0.43. One run on real processes, by the method below but at a load average of 190 to 250,
moved 0.44 against 0.52. **It showed no gain in rate:** 97 against 96 MiB per CPU second, and 156 against 183 MiB/s, with the two passes 10 s apart. The new code had 14 waits of blocked writes, and the old none.
The aging cost no more, at 4,869 against 4,630 IOPS per core. **So the gap to the peer remains.**

## Results with the cap

These are not the product's figures.

Old and new ran at the same time on the same 6 cores of an EPYC VM, at a load average of 55 to 120. Each had 16 disks of 512 MiB and one gateway, and `strew_load` checked every read, and all data at the end.
The volumes were aged, read once, and overwritten once in address order at depth 8. On disks this small a step has about 4 chunks. It has 8 once a gateway's share of the free space is 256 MiB.

| Two volumes at 70%, two passes of uniform 4 KiB writes, then 1 MiB writes | Old | New |
|---|---|---|
| Blocks moved per block written | 0.49; 0.50; 0.51 | 0.30; 0.31; 0.30 |
| MiB/s | 450; 364; 293 | 541; 441; 337 |
| MiB per CPU second | 160; 133; 113 | 198; 165; 135 |
| The same, fresh | 280; 256; 260 | 278; 249; 270 |
| p99, ms | 176; 287; 303 | 98; 121; 193 |
| The aging: IOPS per core | 7,262; 7,061; 8,020 | 7,282; 7,051; 8,153 |
| The aging: p99, ms | 30.7; 17.9; 15.1 | 30.2; 17.4; 14.6 |
| Aged reads, MiB per CPU second | 256; 187; 180 | 258; 183; 182 |

| Loads that it was not tuned to, with three volumes, one run each | Old | New |
|---|---|---|
| 60%, Zipf writes of 16 KiB, then 256 KiB writes: moved; IOPS | 0.23; 793 | 0.04; 855 |
| 80%, uniform writes of 32 KiB, then 2 MiB writes: moved; IOPS | 0.79; 89 | 0.66; 89 |
| The same: waits of blocked writes; the longest request, ms | 16; 826 | 123; 907 |
| `bench.aging --disk-mib 512 --iops 3000`: chunk bytes per client byte, three intervals | 1.94; 1.84; 1.94 | 1.94; 1.89; 1.91 |

- The gain is a fifth at 70%, and nothing at 80% on these disks, where 1% of free space allows only steps of 2. More writes wait for space there, probably because a resumed queue of 48 MiB is all of that percent.
- **Steps of half the budget were too large.** They moved 0.20 to 0.24, against 0.39 with the cap alone. But two of four agings then had 17 and 31 waits of blocked writes, and three paced over 100, where the old code paced up to 65.
  The backlog grows for as long as a step runs, while the step itself takes space, and both lower the budget. With a quarter, three agings blocked none and paced 0, 8 and 0.
- Resuming early, by itself, took the p99 from 172 and 270 ms to 143 and 111, in runs at different times.
- In the simulator's `AgedVolumeTest`, with steps of half the budget: 0.43 before, 0.39 with the steps alone, 0.15 with the cap alone, and 0.15 with both.
- **A writer that covers its volume in well under a second gains nothing** (0.39 and 0.38 in that test without its delay), probably because dead chunks of the index base are found only every 100 ms.
- Aged reads are unchanged. A chunk that spans an eighth of a volume still has no two neighboring blocks, so only [whole bands of addresses](aged-reads.md#decrypting-in-place-and-reads-of-several-mib) would help them.
