# GC under a sequential overwrite

## Problem

1 MiB sequential writes over aged volumes ran at 0.26 to 0.29 of [the peer's rate](large-writes.md#beside-the-peer), against 0.7 to 1.2 on fresh ones. Random writes spread each chunk over its whole volume,
so a sequential pass empties no chunk until its end, and GC moved about half a block per block written. All of those blocks were overwritten within the same pass.

## Roofline

A moved MiB costs about 1.5 times the processor time of a client's fresh MiB, because it is read in scattered runs and has up to 256 extents. Without any GC an aged MiB would still cost a quarter more, for the extents
that it replaces and the chunks that it deletes. Both figures are the slope and the intercept of the cluster's runs below. **So no GC policy can bring aged writes above 0.8 of fresh ones**, or near 1.5 times the peer's.

## Options

`compare_overwrites` in `experiments/garbage_collection` has two volumes of 1,816 MiB at 70% live data, and paces GC as the product does. It ages them with uniform writes, and then overwrites them once.
The figures are blocks moved per block written. Each variant moves 0.99 to 1.01 during the random writes.

| Variant | First fifth | Whole pass |
|---|---|---|
| Before: steps of 2 chunks | 0.95 | 0.52 |
| Steps of 4; of 8 chunks, each sorted by address | 0.79; 0.69 | 0.43; 0.39 |
| The victims of a pass ordered by address instead of age | 0.86 | 0.49 |
| Chunks that die by themselves reduce the backlog | 0.94 | 0.49 |
| Flushes sort 2; 3 chunks together | 0.88; 0.80 | 0.44; 0.40 |
| The score that sets the pace is capped at 1 | 0.92 | 0.39 |
| The cap, and no victims within 6% of the volume ahead of the writer | 0.93 | 0.39 |
| The cap, and steps of 4 | 0.72 | 0.28 |
| **The cap, and steps of 8** | 0.64 | 0.22 |
| The cap, and steps of 16 | 0.53 | 0.18 |
| The chosen row, with victims by address | 0.59 | 0.21 |
| The chosen row, with the credit for dead chunks | 0.53 | 0.19 |
| The chosen row, without victims within 15% ahead | 0.65 | 0.20 |
| The chosen row, with flushes of 2; 3 chunks | 0.59; 0.53 | 0.15; 0.12 |
| At 50% live data: before; chosen | 0.38; 0.04 | 0.27; 0.07 |
| At 80% | 1.50; 0.91 | 0.74; 0.34 |
| Chosen, with volumes of 12,000 MiB | 0.63 | 0.21 |

- **The pacing was half of the problem.** Cheap victims make GC keep more space free, up to 13%. That is right when they stay cheap, but here they go on to die for nothing.
- What counts is the number of chunks that are sorted together, not their share of the volume. So the gain holds for large volumes.
- **Wrong guess:** that GC should skip what is just ahead of the writer. A chunk is spread over too much of the volume for that to matter, and with 15% the model ran out of victims.
- Sorted flushes gain most per chunk, but were not built. To sort 3 chunks, a volume must flush half of its memtable early, and a shorter journal [raises the cloud load's amplification](garbage-collection.md#the-bound-of-separation).
  A gateway with many volumes flushes under one chunk of each anyway.
- Steps of 16 would double GC's memory, or leave one step in flight.
- `compare_layouts` gives the cloud load 1.60 with steps of 8, against 1.60 to 1.62 with 2. So its target of 1.5 is still missed, for the reasons in that section.

## Design

- A step takes a quarter of GC's space budget, from 2 to 8 chunks. At most 16 are in flight, as before. It reads and writes 2 chunks at a time, and one more for each chunk of backlog.
  So clients meet the same bursts as before.
- The cap applies to a volume whose writes have advanced through a 32nd of its data, and mostly still do. Capping for all large writes would be simpler, but random ones leave garbage that nothing frees.
- Under the cap GC keeps 2.5 to 5% free, as it does anyway at 70% live data.
- A delayed write resumes when the backlog is back within its allowance. At the highest pressure one write of 1 MiB reserves the longest delay, 250 ms, so a whole queue slept long after GC had caught up.
