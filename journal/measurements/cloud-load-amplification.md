# Why the cloud load's benchmark has a write amplification of 4

`bench.cloud_load` saturated a 32-core VM with old and new versions alike, at an amplification of 4.0 to 4.3. At 70% live data, GC's model expects under 2.

To fit on 5 busy cores it was scaled by a sixth, with the same figures per disk and gateway: 2 disks per machine, 19 gateways, 467 volumes and 3,500 IOPS. One run each.
The shares are of the space that GC treats as capacity.

| | `--open-percent 8`, the default | `--open-percent 32` |
|---|---|---|
| That space per disk; a volume | 80 MiB; 2 MiB | 320 MiB; 9 MiB |
| Live data | 63% | 71% |
| Garbage in chunks | **6%** | 12% |
| Journals, checksums and metadata | 18% | 9% |
| Free, on average | 13% | 8% |
| Amplification | 3.9 | 2.7 |

GC's cost follows the garbage that it may keep, and the benchmark's disks leave it 6% instead of about 30%. By the code there are three reasons, which were not measured apart:

- The benchmark makes disks small through `gateway.spare_capacity_percent`. Journals take their share of the free fraction of the **whole** disk, which is 12 times as much.
- GC steers by the fullest quarter of the disks, and under 8.5 MiB a disk's free space counts for less. On 80 MiB, a few fragments make that difference.
- A volume is half a chunk, so its chunks are short, and each pays a sector per fragment.

So the figure describes the benchmark's scale, and its 30 cores include GC's 3 bytes per client byte. Nothing was changed. 112 real journals alone need 14 GiB of memtables and over 21 GiB of disks,
so a fair run needs `--open-percent 32` or more, about 60 GiB of tmpfs, and four times as long to age.

## The corrected benchmark

`--open-percent 32` was not enough. On an idle 32-core EPYC VM it still took all cores, with a p99 of a minute, and GC wrote 8.9 blocks for 4.4 that were flushed or written directly. Before any garbage existed, the same load
took 21.8 cores at a p99 of 94 ms for reads and 125 ms for writes, in one run of 3 s. That is close to the 20.6 cores and 83 ms by which the target was set, whose command was not recorded.

Two more things differed from a real cluster. A disk of 1 GiB halves the journal, and so the size of flushed chunks. And the journals' space came out of the 30% that is meant for garbage.
The disks now have 8 GiB with 5% open, and the live data is 70% of what the journals leave. With one disk per machine and 9 gateways, amplification was then 1.6, 2.3 and 2.0 in three intervals of 10 s.
One of them still blocked writes. A volume has only 8 MiB, so merges of short chunks weigh more than they would. The benchmark also measures before the aging now.
