# Garbage collection

All runs were on a 32-core AMD EPYC VM that other work kept at a load average of 80 to 170, on four of its cores unless
stated. So rates vary by 30% between runs, while the byte ratios repeat within 4%. Current results are in
[docs/performance.md](../docs/performance.md#garbage-collection).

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

**Wrong guess.** The model promised 0.9 chunk bytes per client byte on the cloud load, and the cluster writes 1.7. The
cost per flushed byte was predicted well. But the model's memtable absorbed 58% of the writes, and the cluster's 23%: writes of
512 KiB, a fifth of the bytes, bypass it, and 1 GiB disks halve the journal.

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

The price of running this full: on 16 disks, a rebuild needs 6% and finds 3 or 4, so an unthrottled one blocks writes until GC has
made room. Keeping a disk's worth free by default would raise the amplification above 4 there, by calculation, and is
pointless on 2,400 disks. It is the setting `gateway.spare_capacity_percent`.

## Aged reads

A 1 MiB read of an aged volume needs up to 256 requests. Extents of one chunk that are at most 4 blocks apart now share one.
Before, the busier half of the volumes read at 0.31 of their fresh rate. After, the busiest two read at 0.42 and all at 0.64;
the sets of volumes differ, so the gain by itself is not known. Defragmenting by address would cost amplification, and was not tried.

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
