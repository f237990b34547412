# Choosing the erasure code

A rebuild is bound by the links, and Reed-Solomon reads 8 bytes per byte lost, so 8 TB among 200 machines cannot take less
than 256 s. Chunks are immutable, so they can use a code that is cheaper to repair and more expensive to update.

**Clay is the default.** It more than halves the rebuild time. It pays with 8 to 40% more gateway CPU on large writes, ten
times the disk operations in a repair, and slower degraded reads once two fragments of a chunk are unavailable.
`gateway.code = "reed-solomon"` remains. Patents exist on this family of codes, and their claims have not been examined.

All figures are from a 32-core AMD EPYC VM that was shared with other work, at a load average of 30 to 70. Compare them only
within a table. Nothing here was confirmed on separate machines.

## The codecs alone

`experiments/codes/compare_codes.cc`, chunks of 4 MiB, thread CPU time, three runs. Encoding includes the copy into the
stored form and the checksums, from input that is not in cache. Decoding includes the plan and the checksums of inputs and
outputs, from inputs that were just copied. The piggybacked code is Hitchhiker-XOR.

| | Reed-Solomon | Piggybacked | Clay |
|---|---|---|---|
| Encode, GB/s per core | 5.3, 5.2, 4.5 | 5.0, 5.3, 5.7 | 4.1, 5.5, 5.0 |
| **One lost:** bytes read per byte rebuilt | 8 | 6.25 | **2.75** |
| The same in whole sectors | 8.06 | 6.32 | 3.35 |
| Requests; disk reads | 8; 8 | 8.7; 8.7 | 11; 77 |
| Rebuilt GB/s per core | 2.2, 1.7, 1.8 | 1.9, 2.0, 2.6 | 2.1, 2.8, 2.8 |
| Link roofline, computed | 256 s | 200 s | 88 s |
| **Two lost:** fragments read to rebuild both, mean of all 66 | 8 | 8 | 7.2 |
| Rebuilt GB/s per core | 3.9, 3.3, 2.9 | 2.4, 2.3, 3.2 | 1.3, 1.6, 1.6 |
| **Four lost:** rebuilt GB/s per core, all 495 | 4.5, 5.0, 4.9 | 3.1, 3.4, 3.6 | 2.3, 2.5, 2.9 |
| Blocks read for a degraded 4 KiB, one lost | 8 | 8 | 14.7 |
| Two lost: mean (maximum) | 8 | not built | 22 (90) |
| Four lost: mean (maximum) | 8 | not built | 58 (512) |
| Blocks read for a degraded 64 KiB, one lost | 128 | 128 | 136 |
| CPU for a degraded 4 KiB, one lost, us | 4.0, 4.5, 3.9 | 5.5, 4.1, 2.9 | 14.3, 9.6, 9.7 |

The piggybacked code saves a third on data fragments and nothing on parity, and a disk holds both. Its roofline is slower
than what Clay measures below, so it was never put into a cluster and stays in `experiments/`.

I expected Clay to encode at half the speed, since it multiplies 50 times per layer instead of 32. The copy and the checksums
cost so much that the difference is near the noise here; the cluster shows it more clearly.

## In a cluster

`python3 -m bench.rebuild --profile latency --failures 3 --lost-mib 1500`, with only the failing disks' ranges filled. One
cluster per code, one after the other, so the codes did not alternate.

| | Reed-Solomon | Clay |
|---|---|---|
| Bytes read per byte lost | 8.00 | 2.75 |
| Transfer of 1,506 MiB, s | 7.0, 6.2, 6.3 | 3.3, 2.9, 2.7 |
| Projected, s | 426, 376, 381 | 199, 176, 161 |
| Client read p99, ms | 30, 13, 10 | 51, 20, 18 |
| Client write p99, ms | 38, 18, 15 | 70, 27, 29 |
| Busiest disk's writes / fair share | 1.14 | 1.14 |

The gain is 2.2 times. **The targets of 128 s and a p99 of 10 ms were missed in these runs**, in which the nodes alone used
about 11 cores of an overloaded machine. Clay's client p99 is worse for a shorter time; whether the cause is the CPU or the
number of disk operations was not separated.

On `spread`, one run each with 1,201 MiB lost, which is one fragment per disk and so magnifies fixed costs:

| | Reed-Solomon | Clay |
|---|---|---|
| Bytes read per byte lost | 8.01 | 2.75 |
| Transfer; projected | 17.3 s; 440 s | 8.1 s; 206 s |
| Busiest sender / mean | 1.03 | 1.23 |
| Busiest disk's writes / fair share | 2.0 (two fragments) | 2.0 |

Clay reads from every survivor, so the controller's advice on which sources to spare cannot balance the senders.

`experiments/codes/measure_cluster.py clients`: 12 machines with one disk each and one gateway, codes alternating. Writes
are unthrottled. Reads are 2,000 per second of 4 KiB, at a tenth of the reference bandwidth; each dead machine makes a
twelfth of them degraded, so the p99 is theirs.

| | Reed-Solomon | Clay |
|---|---|---|
| 4 MiB writes, GB/s | 0.76, 0.67, 0.97 | 0.67, 0.66, 0.68 |
| GB per gateway CPU second | 1.04, 0.87, 1.02 | 0.85, 0.71, 0.73 |
| 1 MiB writes, GB/s | 0.73, 0.51, 0.67 | 0.53, 0.47, 0.62 |
| GB per gateway CPU second | 0.90, 0.68, 0.69 | 0.70, 0.59, 0.64 |
| Read p99, healthy, ms | 6.5, 3.8, 2.8 | 6.1, 3.3, 9.0 |
| One machine dead | 6.0, 4.9, 1.3 | 5.2, 5.0, 2.0 |
| Two machines dead | 4.7, 6.3, 1.2 | **23.6, 24.6, 23.0** |

With one failure the difference is below the noise of the machine. With two, Clay is clearly worse: a degraded block then
takes 22 blocks on average and up to 90. In a cluster of 12 every chunk has both failures; among 200 machines, 0.3% do.

## After tuning

[rebuild-roofline.md](../measurements/rebuild-roofline.md) has the changes. On an idle VM, with the codes alternating on `latency` at full
size, Clay projects 118 to 158 s and Reed-Solomon 327 to 376 s. The median write p99 is 11.2 against 11.5 ms, and the median
read p99 7.9 against 6.5 ms. **Clay stays the default.**

The 23 ms above were suspiciously constant: they are one whole fragment on a 25 MB/s disk. With two machines dead, a hedge
made a third and fourth fragment unreadable, and the new plan read up to 512 blocks. A hedge is now refused if its plan reads
over 32 blocks per block. The same test, alternating, on a shared host:

| Read p99, ms | Clay before | Clay now | Reed-Solomon |
|---|---|---|---|
| One machine dead | 11.0, 2.0, 5.0 | 5.8, 8.1, 1.6 | 4.4, 5.5, 1.4 |
| Two machines dead | 25.6, 26.6, 25.6 | 10.0, 12.0, 10.5 | 5.4, 6.0, 1.1 |

## One algorithm

The paper gives separate procedures for decoding and repair, and none for a partial read. Here all three, and encoding, are
one depth-first search from the target symbols (`src/erasure/clay.cc`). Its result is both the list of blocks to read and the
kernel calls to run, so the two cannot disagree. It also finds the repair of two fragments of one group from 5 fragments'
worth without any code for that case.

The parity group has the least significant digit. That digit gives the most scattered reads, and clients never read parity.
The node reads each run separately: the gaps are three times the runs, so reading across them would cost the whole fragment.

## Chunks that are not full

64 layers of whole blocks fit only 2 MiB and 4 MiB. Bytes read per byte rebuilt, as the mean of the 12 fragments:

| Blocks in the chunk | Clay only if full | Padded to 2 or 4 MiB (space wasted) | Sections, as built |
|---|---|---|---|
| 1,008 | 8 | 2.75 (2%) | 3.79 |
| 700 | 8 | 2.75 (46%) | 3.55 |
| 512 | 8 | 2.75 | 2.75 |
| 256 | 8 | 2.75 (100%) | 3.67 |
| 128 | 8 | 2.75 (300%) | 4.50 |

The first two columns are computed. Padding improves the ratio by rebuilding zeros, and wastes the most on the commonest
sizes. Sections of 64, 32 and 16 blocks waste nothing and leave the layout of the data fragments as it was. Symbols smaller
than a block cost only the parity group, because blocks are verified whole. At 128 blocks repair runs at 0.8 to 1.1 GB/s per
core, so smaller chunks stay Reed-Solomon.

## Merging short chunks

`measure_cluster.py aged`: 200 volumes of 16 MiB on 16 machines, filled with 1 MiB writes, then the cloud load at 2,000 IOPS.
That load writes as much as the volumes hold about once a minute, so far more of the data is young than in a real cluster.

| | Under load | After the load |
|---|---|---|
| No merging, 240 s of load | 6.7, 7.9, 5.9 | not measured |
| Default merging, 240 s of load | 4.1, 4.3, 4.3 | not measured |
| Default merging, 120 s of load, then 210 s idle | 4.5 | **2.90, 2.91, 2.88** |
| Age 10 s and 64 MiB/s, 60 s of load, then 35 s idle | 3.5 | 2.86, 2.86, 2.86 |
| The same with unfilled volumes, 3 MiB live in each | 4.7 | 3.47, 3.50, 3.42 |

So the target of 3.0 holds once merging has caught up, and not for data younger than `merge_age`. Each volume keeps one short
chunk, which matters only if volumes hold a few MiB. The first two rows predate the fix below and probably include fallbacks.

A merge must save a stated number of repair reads per block rewritten. "Two short chunks exist" was the obvious rule, but it
would rewrite a cold volume's 900-block chunk for every few blocks that are flushed.

## Falling back too eagerly

Chunks of 1 MiB should give 3.67, and at a load average of 110 they gave 4.7 and 6.4: a third of the repairs had decoded from
8. The repair worker avoided a disk for 5 s after one late read or one busy reply. That is free with Reed-Solomon, which has
three sources to spare, but it triples the bytes of Clay and so adds to the overload that caused it.

Now a busy reply is retried, a Clay repair is hedged only once 8 sources have answered, and the penalty starts at 100 ms and
doubles. The overload did not recur for a comparison. With one node paused for 1.5 s in each rebuild the gain was small: 2.75,
2.92 and 3.04 before, and 2.75, 2.75 and 2.99 after.
