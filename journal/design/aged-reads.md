# Large reads of aged volumes

All figures are from 5 cores of a 32-core EPYC VM whose other work kept its load average at 50 to 100. A rate means nothing there, and even CPU time per MiB
varies twofold between runs, because each wake-up finds cold caches. So old and new ran **at the same time on the same cores**, which agrees within 2% for equal code.
Every read was checked. The clusters had 16 nodes with one disk each, on tmpfs.

## Problem

After random 4 KiB overwrites, a 1 MiB read has up to 256 extents. Each had its own `FragmentRead` with 12 sources, two timers and an RPC on the foreground connection.
So one gateway thread and the nodes' latency threads, which also serve the journal, did all the work, and other volumes' small requests waited behind it.

## Roofline

| Per MiB | Fresh | Every block elsewhere, 16 disks | The same, 2,400 disks |
|---|---|---|---|
| Disk operations; sectors | 2; 258 | 256; 512 | 256; 512 |
| Requests | 2 | 16 | about 240 |
| Node wake-ups, at least | 2 | 16 | about 145 |

A stored block has 4,128 bytes, so a lone one takes two sectors. **No request format can remove the disk operations, and on a large cluster hardly any requests.**
There only the cost of a request, and the number of threads that pay it, can improve.

## Options

| Option | Outcome |
|---|---|
| Batch below `FragmentRead`, in the transport | Rejected on paper: it keeps the state and the timers of each extent. |
| A batch whose late runs are read again by a `FragmentRead` | Rejected on paper: a paused disk would cost two hedge delays, and an overload would double its own reads. |
| **A batch per disk, whose late or failed runs a `FragmentRead` adopts** | Chosen. All fault handling stays in one place, and a healthy read never builds it. |
| A batch per node | Rejected: request windows, credit and the isolation of a hung disk are per disk. The frames for one node share a send anyway. |
| One device operation per batch | Rejected: an unreadable sector would be charged to the batch's first extent, and 64 such distinct errors fail the disk. |
| Batches across requests | Not built: it saves nothing among 2,400 disks. |
| Rewrite what a sequential reader has fetched, in address order | Not built. It helps only a second reader, as in a benchmark that loops, and turns every backup into a rewrite of the volume. [GC's model](garbage-collection.md#the-bound-of-separation) shows what address order costs there. |

Each step by itself, in CPU microseconds per MiB. Eight volumes on 4 gateways, after one pass of overwrites:

| Step | Requests | Disk operations | Gateways and nodes | Fresh, over aged |
|---|---|---|---|---|
| Before | | | 3,550 | 0.54 |
| Batches, in the next run | | | 2,970 | 0.61 |
| Batches, in a third run: gaps of up to 4 blocks are read too, as before | 23 | 75 | 3,250; 3,200 | |
| **Gaps of 1 block** | 23 | 87 | 2,540; 2,630 | 0.73 to 0.75 |
| No gaps | 23 | 111 | 2,520; 2,500 | |
| No gaps, and batches of 8 instead of 16 blocks | 37 | 111 | 2,690 | |

**Wrong guess:** that the requests were the main cost. The gaps cost more: they made the read fetch most of the original chunk, with its dead blocks, beside the new ones.
A gap of 1 stays, because it takes no more sectors than a second run.

Under a heavy load the batches of large reads then moved to the [bulk threads](large-writes.md) and the bulk channel. That costs a few percent more CPU, and frees the two kinds of thread that small requests need.
One volume at depth 8 after two passes, old and new at the same time, three runs:

| CPU us per MiB | Old | New |
|---|---|---|
| The gateway's main thread | 3,120; 3,420; 3,720 | 850; 930; 860 |
| The nodes' threads for small requests | 3,180; 3,310; 3,450 | 460; 610; 470 |
| All threads | 7,020; 7,550; 8,000 | 5,760; 6,630; 6,020 |
| All threads, before the aging | 3,410; 3,090 | 3,070; 2,610 |
| MiB/s | 232; 193; 166 | 351; 267; 326 |
| MiB/s before the aging | 397; 474 | 408; 539 |

So aged reads went from 0.45 to 0.66 of fresh ones, and **the target of 0.8 is missed** on this host. What remains is 35 wake-ups of nodes per MiB, and their disk operations.

Single 4 KiB reads take the same path, at the same cost as before: 39 to 56 us against 40 to 56 us in six pairs. A quarter of that is the wake-up of a node, and no function of ours has over 2%.

## Decrypting in place, and reads of several MiB

Old and new at the same time, stock fio, 4 volumes after one pass of overwrites. The nodes' code was the same, so their time calibrates the gateways'.

| Change | Before | After |
|---|---|---|
| Plaintext replaces the stored blocks before it in the reply: the gateways' CPU time over the nodes', fresh | 0.92; 0.95; 0.92 | 0.88; 0.89; 0.88 |
| The same, aged | 0.75; 0.74 | 0.70; 0.69 |
| Four attempts of 256 extents at once, with the above: aged 4 MiB reads at depth 2, MB/s | 383; 446 | 566; 613 |

The first is 2 to 3% of all processes, which is within the noise of the totals. An aged MiB has about 105 runs and up to 16 requests, and still costs 1.8 to 2.1 times a fresh one here.

| Option | Why it was not built |
|---|---|
| One disk operation for the runs of one fragment | About 6% by the profile, but one bad sector would be charged to many first extents, as above. |
| Sort a quarter of the memtable by address before cutting it into chunks | Runs get longer only where that quarter is several percent of the volume. On a cluster that is 70% full it is 2 chunks, of a volume of 512. |
| GC by address bands, as in an LSM tree | On paper it matches greedy on uniform writes (2.2 at 70% live, 3.0 at 80%) and leaves two thirds of the blocks in order. It needs flushes by band too, and rewrites cold blocks beside scattered hot ones. It is the only option that could reach 0.8. |

## A mistake

`Reconstruction` assumed that only a failure can end a fetch without suspending. An adopted run whose reply is already there succeeds at once, and the read then waited for ever.
A test of a missing data key found it before the merge.
