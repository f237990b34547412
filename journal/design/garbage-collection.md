# Garbage collection

All runs were on a 32-core AMD EPYC VM that other work kept at a load average of 80 to 170, on four of its cores unless
stated. So rates vary by 30% between runs, while the byte ratios repeat within 4%. The final results are in
[performance-0.1.0.md](../measurements/performance-0.1.0.md#garbage-collection).

## Problem

The first GC collected, at full speed, every chunk below a threshold that followed the cluster's free space. Random writes
swung between 33,000 and 125,000 IOPS. By calculation the loop had a gain of about 7: one percent less free space raised the
threshold by 5 points, which exposed 15% of the chunks and freed 7%. With the lag of the free-space figure, that alternates
between all GC and none. It also kept 9% free at 70% live data, and the only back-pressure was a stop at the journal's limit.

## Choosing victims

`experiments/garbage_collection` replays the load generator's addresses on a model of one gateway: 16 volumes of 1 GiB, a
128 MiB memtable, 80% live data and 2% overhead. Blocks written to chunks per flushed block, and in brackets per client block:

| Victims | Separation | Cloud load | Zipf 0.9 | Uniform |
|---|---|---|---|---|
| Greedy | none | 2.84 (1.20) | 3.37 (2.29) | 2.91 |
| Greedy | relocated apart from flushed | 2.43 (1.03) | 3.05 (2.07) | 2.93 |
| Greedy | SepBIT | 2.20 (0.93) | 3.06 (2.07) | 2.99 |
| Cost-benefit: (1 - u) / u x age | none | 2.72 (1.15) | 3.32 (2.25) | 2.91 |
| Cost-benefit | relocated apart | 2.16 (0.91) | 2.84 (1.92) | 2.93 |
| Cost-benefit | SepBIT | 1.95 (0.82) | 2.63 (1.79) | 2.99 |
| **(1 - u) / u x square root of age** | **relocated apart** | 2.12 (0.89) | 2.82 (1.91) | 2.93 |
| The same | SepBIT | 1.94 (0.82) | 2.66 (1.80) | 2.99 |

- Keeping relocated blocks apart gains 14 to 21% on the cloud load, and weighting by age 13%.
- SepBIT gains 8% more, and loses 2% on uniform writes. It was not built. It needs a write time per block, and six open
  chunks per volume, and the model grants both for free. Here a chunk is written whole, and most volumes flush less than one
  at a time, so six streams would make six short chunks. A pass moves its oldest victims first, which separates by age a little.
- Choosing a sixteenth of all chunks at once costs nothing against choosing 1/256 (2.16 and 2.15), if they are moved only
  when space is needed. So one index scan can serve many steps.

On the cluster (`bench.aging --disk-mib 512 --iops 7000 --aging-passes 1.5`: cloud load, 8 volumes, 80% live data), with the age
weight fixed at 1 for greedy. The two ran side by side on different cores, and the third run with age was stopped for lack
of memory on the host.

| Victims | Blocks written per flushed block | 1 + GC bytes per client byte |
|---|---|---|
| Greedy | 3.30, 3.19, 3.55 | 2.77, 2.71, 2.93 |
| Square root of age | 2.49, 2.43 | 2.15, 2.09 |

**Wrong guess.** The model promised 0.9 chunk bytes per client byte on the cloud load, and the cluster writes 1.7. Its memtable
absorbed 58% of the writes, and the cluster's 23%. That was blamed on writes of 512 KiB, which bypass the memtable. But sending
lone ones through the journal left the flushed share at 0.79, and was dropped. The cause was the model's volume size, a power of two, for which the load
generator puts the hottest blocks next to each other. So the first table's cloud column is too low. With volumes of 259 chunks:

| Victims | Separation | Cloud load | Uniform |
|---|---|---|---|
| Greedy | relocated apart | 2.78 (1.80) | 2.93 |
| **Square root of age** | **relocated apart** | 2.39 (1.54) | 2.93 |
| The same | SepBIT | 2.23 (1.44) | 2.99 |
| The same | one stream per number of relocations, up to 3 | 2.40 (1.55) | 2.97 |
| Age to the power 0.75 | relocated apart | 2.37 (1.53) | 2.93 |
| Square root of the data's age, inherited through relocations | relocated apart | 2.45 (1.58) | 3.05 |
| Square root of age, and 1.4 times the score for relocated chunks | relocated apart | 2.41 (1.55) | 2.95 |

The last four were temporary edits of the model. The cluster writes 2.3 blocks per flushed block, as the model does with victims
ranked across all volumes, so neither the passes per volume nor the journals cost much. It flushes 0.76 of the client's bytes,
and SepBIT would bring that to 1.7. None of these policies reaches 1.5.

### The bound of separation

`compare_layouts` in the same directory flushes and collects as the product does: by volume, in address order, and with large writes in chunks of their own.
It has 8 volumes of 649 MiB under the cloud load, and live data in 80.6% of the chunks' space. Each row changes only what it names.

| Variant | Chunk bytes per client byte | Requests per sequential MiB |
|---|---|---|
| As the product | 1.60 | 21.6 |
| Each flush split in two by the age of what it replaces | 1.57 | 24.0 |
| Flushes and GC steps split by each block's write interval | 1.53 | 26.6 |
| Both split by each block's true write rate, which no gateway knows | 1.49 | 31.9 |
| The same, with flushes split in eight | 1.48 | 41.3 |
| Five other weights and orders of victims | 1.59 to 1.61 | 21.5 to 21.6 |
| Victims weighted by the rate at which their blocks have lately died, over two periods | 1.64; 1.66 | 21.5; 21.6 |
| Victims weighted by the true write rate of their live blocks | 1.57 | 21.6 |
| GC also moves address gaps of up to 4 blocks; of up to 16 | 1.68; 1.78 | 15.7; 14.0 |
| A journal held at 192 MiB instead of 128 | 1.51 | 21.6 |
| Live data in 79% of the space | 1.52 | 21.7 |

Even perfect knowledge barely reaches 1.5, and each separation fragments sequential reads, while defragmenting raises the amplification. So none was built.
What helps both is a longer journal, which costs memory and lengthens takeovers, or smaller reserves. Neither was tried on a cluster.

The cluster with disks of 640 MiB writes 1.7 to 1.9. It flushes 0.77 of the clients' bytes where the model flushes 0.70, probably because so little free space shortens its journal.

## Pacing

| Option | Why not |
|---|---|
| A flatter threshold | Lowers the gain, but keeps even more space free, and GC is still either on or off. |
| A fixed bandwidth | Needs tuning, and is wrong for every other load. |
| Each gateway frees what it writes | A gateway that only adds data has no garbage, and an idle one would keep all of its own. |
| **Free r blocks per block written, r = 2 - free / f(score)** | Chosen. f is 2.5% x score^1.5, so every gateway settles on the same score. |

Writes are delayed as ZFS does it: the interval between blocks is 10 us x p / (1 - p), where p runs from 0 to 1 as the
journal goes from 3/4 to all of its limit, or as GC's backlog doubles beyond its allowance. A failed step still reduces the
backlog, so a dead machine does not throttle clients. The delay is capped at 250 ms, so an open-loop overload with
thousands of requests in flight still reaches the hard stop.

Uniform 4 KiB writes at 70% live data, 512 MiB disks, one gateway, old and new alternately. The new build also
ranks by age and no longer copies what it reads; those were not measured apart on this load.

| | IOPS | Slowest to fastest second | Longest request, ms | Amplification | Gateway CPU, us |
|---|---|---|---|---|---|
| Threshold | 17,900, 18,300, 18,700 | 1.7x, 2.1x, 1.6x | 249, 52, 44 | 2.43, 2.51, 2.68 | 39.7, 40.2, 42.1 |
| Paced | 22,800, 16,200, 24,900 | 1.6x, 4.2x, 1.6x | 32, 270, 32 | 2.22, 2.22, 2.20 | 35.1, 37.8, 33.5 |

The second paced run shared its cores with another benchmark at a higher priority. Amplification fell by 13%, and
throughput rose by about 30%. These runs do **not** show a smaller swing: the old GC did not swing 4x at this low rate, and the
host's own variation hides the rest.

## The last percent

At 80% live data, each percent of space costs 5% more GC. The disk's metadata, checksums, the journal and the index took
3.3%, beside reserves of 5%. With reserves of 3%, and 24 ranges compared per chunk instead of 4 on a nearly full cluster,
uniform writes went from 3.21 and 3.24 to 3.07, 2.98 and 2.95. The two were measured together. The benchmarks still count 95%
of the raw capacity as usable.

Two further steps, on uniform writes with 832 MiB disks:

| Clients' reserve | Free fraction at a score of 1 | Amplification | Waits of blocked writes |
|---|---|---|---|
| 3% | 2.5% | 2.98, 2.96, 2.85 | 1,606, 0, 2,304 |
| **2.5%** | **2.5%** | 2.99, 2.84, 2.81 | 161, 537, 0 |
| 2.5% | 1.5% | 2.80, 2.91, 2.84 | 406, 5,811, 3,640 |

The last two rows also have the changes of the next section. The gains, 2% and 3%, are as calculated, but within the noise. The cloud load
went from 1.79, 1.73 and 1.85 to 1.71, 1.86 and 1.68. The smaller free fraction was rejected, because it blocks more writes.

## Small disks

The aging test (64 MiB disks, 60% live data) once measured an amplification of 5.06. Two causes were found:

1. A gateway learned of freed space only from its next write to a disk, or from the controller a second later. Until then it
   refused writes and collected at full speed. The reply to a delete now has the disk's used bytes.
2. GC's eight steps in flight took 6 MiB of each disk before they freed any, which was all the free space. So GC filled the
   cluster itself, and then ran at full speed until its victims were nearly full. The steps in flight and the tolerated backlog
   now follow the free space, and the idle rate rises without a step. Under 8.5 MiB, a disk's free space counts for less than its share.

Four copies of the test on two cores of a busy host:

| | Amplification | Longest request, s | Waits of blocked writes |
|---|---|---|---|
| Before (8 runs) | 2.33 to 2.86 | 1.7 to 5.2 | 9,400 to 18,200 |
| Used bytes in the reply (8 runs) | 2.18 to 2.91 | 1.4 to 3.5 | 5,400 to 15,200 |
| And more free space, and the continuous idle rate (4 runs) | 2.87 to 3.53 | 2.2 to 4.0 | 11,000 to 22,200 |
| **And steps and backlog by free space** (4 runs) | 2.28 to 2.37 | 0.19 to 0.45 | 540 to 830 |

**Wrong guess:** that more free space would suffice. It made GC overshoot further. The 5.06 itself did not recur.

## A rebuild on a small cluster

One disk of 16 needs 6% of the others, and GC keeps 1 to 3% free. Repair has a smaller reserve than clients, so that a full
cluster can rebuild, and it is faster than GC. So it took the clients' space, and they waited for GC.

`bench.peer_table --rows write_peak rebuild --disk-mib 640 --gateways 2` on five cores of the busy host. A disk
fails under 1,000 IOPS, right after random writes at full speed and 70% live data:

| Option | Longest request in the rebuild, ms | Random writes before it, 1,000 IOPS |
|---|---|---|
| Before | 1,765, 1,250 | 39, 35; 32, 32 |
| Keep a disk's space free (`gateway.spare_capacity_percent = 7`) | 79 | 34, 34 |
| Repair leaves 0.5%, and each write waits up to 3 s | 338 | 31, 35 |
| Only the first write of the queue times out, after 100 ms | 242, 336 | 31, 32; 40, 42 |
| **The same, leaving 1.25%** | 75, 67, 66 | 35, 38; 21, 29; 29, 24 |

- The rates follow the host's load. In the last two runs the processes got only 3 of the 5 cores, at an unchanged cost per
  request, so a small loss cannot be excluded. GC moved 0.99 blocks per flushed block over a whole run before, and 0.97
  with the chosen option, which does nothing until a disk fails.
- Spare space costs all the time: by calculation it raises the amplification from 2.2 to 2.7 at 70% live data, and above 4 at 80%.
- 0.5% was too little, because the failure of a lane's disk flushes the whole journal at once: 0.6% of each disk per gateway.
- The price is a slower rebuild, which follows GC, with at least 5 MB/s per disk. The headroom is at most 64 MiB, so large disks
  wait only when clients are about to be refused. Stripes that lack several fragments never wait.
- Under writes at full speed, the longest request of a run rose from 50 to 140 ms. No write was blocked, so it is probably the
  smaller tolerated backlog, when GC starts.

## Aged reads

A 1 MiB read of an aged volume needs up to 256 requests. Extents of one chunk that are at most 4 blocks apart now share one.
Before, the busier half of the volumes read at 0.31 of their fresh rate. After, the busiest two read at 0.42 and all at 0.64;
the sets of volumes differ, so the gain by itself is not known. Defragmenting by address would cost amplification, and was not tried.

In the model, 1 MiB of the two busiest volumes takes 27 requests, against 2 or 3 when fresh. A gap of 16 blocks instead of 4
saves 1% of them. Sorting 8 chunks per GC step instead of 2 saves about a quarter, but only in volumes that are not much larger
than a step, and takes four times the memory and free space. Neither was adopted.

## The cloud load on 24 x 12

It missed its p99 at every rate tried. At 36,000 IOPS a request cost 790 us of CPU with 8 gateways, which were saturated, and
950 us with 14, which saturated the host. At 9,000 IOPS it cost 2,200 us, because little is batched: a write wakes 12 nodes,
each with timers for its emulated disk and link. The profile is flat below the wake-ups. The load's bursts alone doubled the
p99 (25 against 13 ms). 288 disks large enough for a normal journal do not fit in memory, so the benchmark uses sparse disks
and `gateway.spare_capacity_percent`. A journal then takes a tenth of the open part of each of its disks, which makes GC's work uneven.

## Many volumes

| Found with 40,000 volumes | Change |
|---|---|
| Each heartbeat listed every connected volume. | It lists changes, with a number that reveals a lost one. |
| An idle volume's last blocks were carried forward for ever: 3.6 KB each per length of the journal, 28% of the traffic. | They are flushed after `gateway.idle_timeout`. The root remains: 36 bytes. |
| A connection kept the largest read buffer that it had needed, up to 256 KiB. | It returns to 4 KiB when requests are 5 ms apart. |
| Loops visited every volume up to 500 times a second. | Their intervals grow with the number of volumes. An ordered queue would cost less, but a mistake in the truncation watermark loses data. |

Resident memory misled at first: 74 to 89 KiB per volume on 8 gateways, most of it heap that a gateway keeps from its peak.

A chunk belongs to one volume. With 10,000 volumes on a gateway that all write at once, a flush has a few blocks, and
costs 12 requests all the same. When 40,000 volumes each wrote 32 KiB at the same moment on four cores, half of those writes
timed out. Chunks shared between cold volumes would fix that, and were not built.
