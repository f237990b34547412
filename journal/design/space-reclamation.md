# Keeping the space that reclaiming needs

## Problem

13 disks of 1 GiB at 12 MiB/s, 16 gateways and 64 full volumes of 48 MiB: 35% of the usable space. After 70 s of random
overwrites of 4 KiB to 1 MiB at depth 128, the cluster was full. It stayed read-only without clients and without the throttle.

**Wrong guess:** that GC had fallen behind. The catalogs in the disk files showed otherwise. One run each, in MiB:

| | Used | Fragments | Referenced by volumes, at most | The rest: journal lanes | Disks without a free MiB |
|---|---|---|---|---|---|
| Before the load | 4,710 | 4,612 | 4,608 | 98 | 0 |
| 0.1.0, 30 s after it | 13,047 | 8,176 | 5,342 | 4,871 | 11 |
| With the journal budget, at its end | 9,594 | 7,031 | 6,669 | 2,563 | 0 |
| The same, 30 s later | 6,137 | 5,711 | 5,787 | 426 | 0 |

Garbage was under 100 MiB in the second row. The causes:

1. A journal's limit was 1/64 of a disk however many journals there were, and slow disks made them resend each batch on up to
   three lanes. By calculation, 16 journals could take 69% of each disk.
2. A write was admitted by the free space at its submission, and then waited in a queue as long as the whole limit.
3. The records of large writes waited in the same queue. Their chunks, at least 2.8 GiB, were stored, and the replaced ones not deleted.
4. Everything that frees space needs a journal record, so a disk without a free sector stays so.

## Options

| Option | Verdict |
|---|---|
| Nodes refuse slices with client data below a reserve | Batches are acknowledged in order, so the records of GC would wait behind a refused one. Not built. |
| Divide the fixed 1/64 by the number of journals | 8 MiB each in this cluster even when it is empty, so every flush makes short chunks. Not built. |
| Larger reserves | Any size fails at some number of gateways, and each percent adds 5% to GC's work. Not built. |
| **Each journal gets a share of the free space** | Chosen. The controller adds the number of journals to the cluster view. |

All journals of a disk may take half of what flushes can still use, and the pacer already delays writes from 3/4 of that. Their unacknowledged
writes may take a quarter of the space between the reserves of flushes and of GC. GC's reserve fell from 1% to 0.5% to widen that space,
so clients lose nothing. On disks of 8 TB neither bound is below the configured 256 MiB, up to 500 journals per disk.

## The same mistake elsewhere

Each of these took space before it freed any, in an amount that grew with the number of gateways.

| Where | Change | Evidence |
|---|---|---|
| A journal far above its new limit flushed or carried everything at once. | It advances by half its limit, and a full cluster does not fill up chunks. | By reasoning; not measured alone. |
| A GC step of two chunks can store one and fail the other, which empties no victim. | Only a step of whole victims in one chunk keeps space in GC's reserve. | By reasoning. The two scenarios that reach this rule also pass without it. |
| A full disk queue failed a chunk's attempt, and the next one began at once. | The refused fragment is sent again, with backoff. | A prototype, with simulated queues of 4 MiB: 23,968 failed attempts became 431, and flushes wrote 3.9 times as much. |
| A takeover needed space before the volume was swept. | Sweep starts with the adoption's first record. | `ExhaustedDisksTest` fails without it. |
| All takeovers copied their memtables at once, and none finished. | Beyond its share, a gateway waits a random time, and until all of its memtables fit. | `SimultaneousTakeoverTest` fails without it. |

A turn that the controller assigns would order takeovers exactly, but one journal that never finishes would hold up all others.

## Clusters that 0.1.0 has filled

The disks of the second row were started with the new code: health was `ok` within 23 s, and every block verified. That proves less than it seems,
because 0.1.0 itself recovered from a restart of this state, and of two others like it, probably because one takeover that finishes frees space for the next.

The simulator makes harder states: `ReclamationTest` with the budget disabled during the load, and then a power loss.

| Load, until disks had no sector left | Volumes adopted after the restart |
|---|---|
| 16 gateways, mixed sizes, 35% or 55% live data | All, within 10 s |
| 32 gateways, mixed sizes, 62% live data | All, within 110 s. Without ordered takeovers none when the test ended, against 9 with them. |
| 64 gateways, only journal writes | **None** in 110 s |

What remains: if journals alone have filled the disks, and no gateway's memtables fit, nothing can be freed without a write. Deleting a volume
needs no journal, and ends that. Dropping the second and third copies of a batch would too, but recovery reads a missing slice as evidence, so it was not built.
