# Code sparse batches 3+9, and acknowledge them without a marker

## Problem

A batch with more than 4 KiB of data is acknowledged only after a marker, so that a takeover can tell it from an unacknowledged one after hidden rollbacks. On a busy
journal the next batch is the marker. At 190 requests per second and gateway there is no next batch: 4.2 of f58c9f2's 13.2 appends per request were empty markers, and
each such write took two round trips.

## The bound

An acknowledgement after one round trip needs R + D <= W - k, for R rollbacks, D unresponsive disks, W stored slices and k data slices. The guarantees have R = 5 and
D = 4. That allows k = 1 at W = 10, which is the inline batch, and **k = 3 at W = 12**. In the model, 11 slices, k = 4, 6 rollbacks, and 12 slices across two lanes each
lose an acknowledged write.

## Options

Prototypes on real processes, per request of the cloud load, with 8 gateways at 190 requests per second each:

| Variant | Appends | Journal KB sent | Journal KB on disk |
|---|---|---|---|
| Markers | 13.2 | 45 | 90 |
| Inline up to 16 KiB | 11.0 | 73 | 113 |
| 3+9 from 8 to 32 KiB | 10.5 | 55 | 89 |
| 3+9 up to 32 KiB, nothing inline | 10.5 | 44 | 73 |
| 3+9 up to 64 KiB, nothing inline | 9.5 | 50 | 74 |

A 16 KiB write at depth 1 took 284 instead of 367 us, and 12.6 instead of 23.2 appends. At 1,500 requests per second and gateway, 3+9 sent 42% more journal bytes for
nothing, and a limit of 256 KiB doubled the bytes at peak. With one node paused, the prototype's median write took 1.0 to 1.1 ms instead of 0.7 to 0.8.

| Also rejected | Why |
|---|---|
| Acknowledge before the marker, or send it to fewer than 10 | D + R + 1 = 10 is tight |
| Delay an empty marker by up to 0.5 ms | 8 to 10% fewer appends at peak, and no throughput |
| Direct writes from 128 KiB | The same disk bytes, and twice the fragment writes |

## Decision

- **3+9 from 8 to 64 KiB, and 4 KiB stays inline.** Coding 4 KiB too would save a sector per slice and no RPC. But those are 45% of the writes, and they would wait for the slowest of 12 disks
  instead of the tenth.
- **Only while batches are sparse:** not once the first records of two batches in a row had to wait, for a batch in flight or for the commit interval.
- **Only while the last slices are timely.** After the tenth slice, the last two get as long as the quorum took, at most the mean of that, and at least 0.5 ms. Then the batch gets a marker after all,
  and 8+4 is used until some batch is complete within that time again. So a paused node delays one write, where the prototype delayed each until the node was marked unhealthy.
  A fixed pause after a late batch was rejected on paper: 100 ms would delay a fifth of the coded writes beside a slow node, and 1 s would disable the code for half of the time at 2% of late batches.
- `gateway.max_low_rate_batch = 0` turns it off, for a gateway whose link is the limit.

## What it gains

`RequestCostTest`, with 4,000 requests of the cloud load at 190 per second through one simulated gateway. 75% are writes, so 9 appends are the minimum without batching.

| Limit | Appends per request | With the 1.58 renewals |
|---|---|---|
| Off | 13.84 | 15.42 |
| 32 KiB | 10.34 | 11.92 |
| **64 KiB** | **9.73** | **11.31** |
| 128 KiB | 9.38 | 10.96 |

With renewals to all 12 members and no 3+9, as in f58c9f2, the sum is 17.1. **The target of 11 is missed by 3%.** A limit of 128 KiB would meet it, but it adds 320 KiB to each such write,
which is 12 KB per request on average, to save 0.35 messages. [Fewer probes](sparse-request-cost.md) have since met it.

## The takeover

- The rule for discarding is unchanged: 8 answers with at most 5 faults include 3 slices, and so do 3 proofs.
- `is_unacknowledged` treats a decodable 3+9 batch like a self-contained one. Otherwise a takeover on full disks would drop an acknowledged write for lack of a marker.
- A member that holds a slice of the batch does not count as lacking its marker. The prototype counted it, so slices that fail their checksum were evidence against their own batch.
- A kept batch gets spare slices until 7 machines hold 7 different indexes. Counting machines, as the prototype did, is wrong when the batch was sent on two lanes, whose members hold the same indexes. The model
  has a counterexample for one spare fewer.
- After a checksum mismatch the decoder tries the other parity slices. Building that showed that **the same fallback for 8+4 had never run in a takeover:** it stopped adding slices to a batch at the
  eighth, so one wrong parity slice among the first 8 made the writes lost although 11 right ones existed. It now adds slices until it has all data slices. `OneWrongParitySliceLosesNoJournalWrite` fails without that.

## Tests that had to change

Several system tests damage slices of a write of 24 or 64 KiB, and then require the right data. With 3+9 those faults endanger nothing, and most of the tests would have passed without testing anything. They now turn
the code off, and the tests that run for each size of write got 128 KiB as a third one. The scripted simulations keep 8+4, and the random ones use 3+9 in half or more of their seeds.

## Not measured

The wait for the slowest of 12 flash disks with `O_DIRECT`. All runs had their disks on tmpfs or in the simulator. The counts on real processes are those of the prototypes.
