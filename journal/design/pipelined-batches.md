# A small batch still waits for the one in flight, and dense batches stay 8+4

[A later trace](../measurements/single-writes-in-a-rebuild.md) found what hid the effects below. Batches are now pipelined, and always 3+9 gained nothing beside that.

## Problem

During a rebuild, a write waits for up to three quorums in turn: of the batch in flight, of its own batch, and of its marker. [In `quarter-rate`](../measurements/rebuild-latency-by-stage.md) its p99 was 13 to 24 ms, for a target of 10.
Two prototypes had lowered the p99 before the fault from 4.7 to 3.1 ms. Their effect during the rebuild was hidden by the spread between failures.

| Option | Rule |
|---|---|
| Pipelined | A small batch waits at most 2 ms for the one in flight |
| Dense 3+9 | Batches of up to 64 KiB are [coded 3+9](low-rate-batches.md) also when the next batch would be their marker |
| Always 3+9 | Also after late slices. A marker follows 0.5 ms after the quorum, and the earlier of it and the twelfth slice acknowledges. |

## In a model

`experiments/journal/model_batching.py` has one journal, writes of 4 to 16 KiB, and log-normal appends. "Rebuild" is their measured median of 1.2 ms and p99 of 6.9 ms, and "quiet" a median of 0.15 ms.
Each cell has the median and p99 in ms, and then the batches and KiB sent per write.

| Writes per second | Quiet, 750 | Rebuild, 200 | Rebuild, 750 | Rebuild, 4,000 |
|---|---|---|---|---|
| **Unchanged** | 2.4, 4.2; 0.72, 29 | 4.6, 9.6; 1.15, 37 | 5.9, 10.4; 0.55, 22 | 6.2, 10.4; 0.10, 15 |
| Pipelined | The same | 4.6, 9.7; 1.25, 38 | 6.5, 10.8; 0.70, 25 | 7.3, 11.5; 0.13, 15 |
| Dense 3+9 | 0.8, 2.3; 0.67, 43 | 4.5, 9.7; 1.12, 39 | 5.6, 10.2; 0.52, 32 | 6.1, 10.3; 0.10, 18 |
| Both | 0.8, 2.3; 0.67, 43 | 4.5, 9.8; 1.22, 40 | 5.8, 10.5; 0.65, 34 | 7.1, 11.4; 0.13, 19 |
| Both, and always 3+9 | 0.8, 2.3; 0.67, 43 | 4.2, 9.2; 1.41, 47 | 5.3, 10.2; 0.70, 42 | 7.0, 11.4; 0.13, 20 |

**Wrong guess:** that pipelining can only shorten a write. A batch that is sealed before its predecessor's quorum is not its marker, so the predecessor's writes wait for one more batch.
The quiet gain is all from dense 3+9, which saves the commit interval before the marker. With heavy tails, the slowest of 12 slices takes about as long as two quorums.

## On real processes

`quarter-rate` with 1,536 MiB lost, on an idle 32-core EPYC VM. A temporary build changed the option every 75 ms, in random order, so that all options met the same rebuilds. Times are from a write's submission to its acknowledgement.
Each cell has two groups of three failures, with 2,300 to 3,200 writes each. In the second group, bulk threads yielded every 0.2 ms.

| Option | Median, ms | p90 | p99 | Appends per write |
|---|---|---|---|---|
| **Unchanged** | 4.9, 4.4 | 8.7, 8.7 | 27.6, 12.8 | 11.1, 11.8 |
| Pipelined, after the mean quorum latency if that is longer | 4.4, 4.4 | 8.7, 8.7 | 27.6, 12.8 | 11.5, 12.3 |
| That, and dense 3+9 up to 32 KiB | 4.4, 4.0 | 8.7, 7.9 | 21.5, 27.6 | 11.9, 12.2 |
| Pipelined | 4.4, 4.4 | 7.4, 8.7 | 9.7, 31.7 | 12.2, 13.2 |
| Pipelined, and dense 3+9 | 3.7, 4.0 | 6.4, 7.4 | 9.7, 21.5 | 12.3, 12.5 |
| That, and always 3+9 | 4.0, 4.0 | 5.9, 6.4 | 7.9, 9.7 | 14.9, 15.0 |

The p99 is either 8 to 13 ms or over 20, even for one option. So it probably tells only whether an option's intervals met a short episode of slow appends, and the p90 is the figure to compare.

## Decision

None was adopted.

- Dense 3+9 shortens quiet writes that already take under 5 ms, and sends about 50% more journal bytes for it. Journals then fill sooner, and flush more.
- The last row is the only one that may meet the target. It takes 27 to 34% more appends exactly when nodes are slow, and `full-rate` and the cloud load are limited by the processor.
  One interval of [the cloud load](../measurements/cloud-load-latency.md) with pipelining had a p99 of 1.3 s instead of 0.06, although that was not its only change.
  It is the option to measure next on machines that have idle cores, with a limit on the batch rate.
