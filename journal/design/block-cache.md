# A cache of the blocks that clones share

## Problem

Clones that boot together read the same blocks, and each read went to the disk. Consecutive blocks are on one disk for 512 KiB, so all clones queued at the same
one or two. 48 clones took 2.4 to 2.6 times as long for the same 16 MiB as for different ones.

## Roofline

A gateway needs each block once. On disks of 10 MiB/s, 16 MiB take 1.6 s from one disk at a time, and 0.2 s from the 8 of a chunk.

## Options

| Option | Outcome |
|---|---|
| A cache in the nodes | Rejected on paper: it leaves every request and byte on one node's link. |
| Spread hot reads over the parity | Rejected on paper: a reconstruction reads 8 to 15 blocks for one. |
| Cache every read | Rejected: a guest caches its own blocks. Only chunks of another volume are retained, so a volume that is no clone pays nothing. |
| Retain the reply's buffer | Rejected: one block would keep up to 4 MiB alive, in the cache or in the socket of a stalled client. |
| **An entry and a buffer for each block** | Chosen. It costs a copy per miss, after the readers have their data, and a quarter more memory, which is counted. Overlapping reads need no interval logic. |
| One LRU list | Rejected: a backup of one clone would empty it in a fraction of a second. A block is protected only once a second volume has read it, since a scan also hits its own read-ahead. |

The cache replaces the store of read-ahead, which could hold only one piece per extent, each with its own request. Read-ahead of an aged volume is now batched too.

It is below the index lookup and inside the read barrier. So nothing is ever invalidated, and a hit is confirmed like any read. A failed load is not cached, and each of its readers retries alone.

## Results

48 clones on one gateway read the same 16 MiB in requests of 128 KiB, from a cold cache. 32 disks of 10 MiB/s, on a busy host.

| | Seconds | MiB from the disks | Over the old time for different blocks, 3.7 to 4.2 s |
|---|---|---|---|
| Before | 9.6; 10.0 | 788; 813 | 2.5 |
| Cache, and read-ahead of 1 MiB | 1.2; 1.2 | 26; 25 | 0.3 |
| **Read-ahead of 4 MiB in inherited blocks** | 0.7; 0.8 | 28; 26 | 0.19 |

The ranges of the "different" blocks overlap, so they gain too, and now take 1.0 to 1.1 s. Against that time the ratio is 0.7. The client, 48 Python threads, took 0.5 s with a warm cache.

`bench.boot_storm` gives each clone blocks that no other reads or reads ahead, and uses fio, which checks them. The different blocks then take 4.3, 4.4 and 4.5 s, and the same ones 0.8, 0.6 and 1.3 s,
on a busy host. So the ratio of 0.7 was that of the overlap. The cache has not changed.

## Left

Each gateway thread has its own cache. 1,600 gateways that start on one image at the same instant still read its first fragment 1,600 times, which is 3 s of one disk. After it they are spread in time. That was not measured.
