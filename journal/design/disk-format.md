# The disk format

## The problem

One format must serve a 16 MiB simulated disk, 12,000 sparse files on one tmpfs, and an 8 TB disk with 16 million
fragments that starts in seconds at 32 bytes of RAM each. A journal append must cost one device write. And a disk's
"I never had this slice" can end a journal, so a torn tail must not be confused with lost data.

Rejected options were reasoned about, not built, unless a measurement is given. Measurements are from a 32-core AMD
EPYC VM at a load average of 40 to 60, so the times are pessimistic and noisy.

## Finding fragments after a restart

| Option | Verdict |
|---|---|
| A header in front of each fragment, scanned at start | 16 million reads of 4 KiB are 262 s at 250 MB/s. |
| An on-disk B-tree or an embedded LSM store | The first rewrites pages that hold acknowledged entries. The second does its own I/O on threads, outside the simulator. |
| One ring with the checkpoint interleaved | The ring touches its whole area over time, which fills sparse files, and repeated crashes in a checkpoint can overflow it. |
| **Two logs and two checkpoint slots** | Each restarts at its first sector. A crash in a checkpoint just repeats it. |

The checkpoint reads the fragments while they change, so it needs neither a pause nor a 450 MB copy. My first plan made it
wait for the log before committing. That deadlocks when the log is full and waits for the checkpoint. Instead, everything
but the fragments is captured at one instant, which makes it safe for a checkpoint to be ahead of the log.

**A wrong guess:** I let the log grow to the checkpoint's size, as if a byte of each cost the same to load. Log records
are in random order, and each costs cache misses and a move within its page.

| 16 million fragments (`strew_catalog_bench`) | Start | Fill at full speed | Heap per fragment |
|---|---|---|---|
| Log up to the checkpoint's size | 14.9 to 16.3 s | 58 s | 29.0 bytes |
| Log records weighted 32 times, and one lookup per insert instead of two | 3.4 to 5.1 s | 101 s | 29.5 bytes |

The two changes were not measured apart. The price is more checkpoints: 571 MB per 500,000 records, or 0.2% of the bytes
that those fragments hold. The profile of a start is now 26% log inserts and 30% sorting extents for the allocator.

## Memory

An entry is 28 bytes. A B-tree with nodes three quarters full would exceed the budget, and buckets by ring position fail
because a disk's ranges cover 0.5% of the ring. Sorted pages that grow by 8 entries add 1.1 to 1.5 bytes.

Four of the 28 bytes are the range version of the write. Without them a delayed `DropFragments` would delete fragments
that writers have put there under a later move back to the same disk, before any fence has arrived.

## Allocation

A bitmap of an 8 TB disk is 15 bytes per fragment, half of the budget. Size classes strand space when the mix of sizes
changes. Best fit alone can fail: in 50,000 allocations at 95% fill, half of them of 129 sectors and the rest uniform,
298 found no sufficient extent. Those are split, so allocation never fails, and only they need a second map entry.

## Torn or corrupt

With one checksum per commit, a flipped bit in the last commit looks like a torn write. The disk would forget a fence,
or deny an acknowledged slice. Options:

- Write each commit twice, or follow it with a marker: two device writes per append.
- Zero the segments first: every byte is written twice, and sparse files fill.
- **Give each 512-byte unit a nonce and a checksum that can be verified separately.** It costs 3.5% of the lane log. The
  tests flip each bit of a sector and always find damage, and tear a two-sector commit in 28,000 ways and never find any.

What remains is a last commit that is wholly overwritten before its region's length is recorded, a few seconds later.

A damaged segment does not say which lanes it held, because lanes open implicitly. Failing the disk would rebuild 8 TB
for one bit. So all lanes below the controller's next lane ID become incomplete. That ID must not be stale; a test with a
mock controller that reported 0 showed the dependency. The reply to a registration is current, because it follows a commit.

## One log for all lanes

A log per lane costs one write per lane instead of one per group, and pins a segment per idle lane. In the shared log, a
slow lane pins the segments of a busy one, so sparse segments are compacted. My first threshold was a sixteenth live, to
spare lone 600-byte slices that truncation soon frees. In the test, 93 KB of a slow lane then pinned 1.49 MB for ever.
Segments older than 10 s now need only be half garbage, and the same test ends under 0.5 MiB.

## Fences

A fence does not wait for the writes in progress. Each write checks the fence again when it enters the catalog, so it is
either listed or refused. When fences exceed their budget, a new one is refused. Evicting the oldest would admit a stale
writer, and merging neighbors would refuse valid writes.

## Checks

`STREW_NODE_CRASH_SEEDS=600 build/bin/node_test --gtest_filter='Crash*'` crashes a loaded node 6,000 times, again just
after each restart, and flips a random bit in the last round of each seed. It found no bug.

Of three planted bugs it caught two: acknowledging a fragment before its record is durable, and deleting a segment before
the truncation is recorded. It missed the reuse of sectors before their deletion is durable, because it does not read
deleted chunks. That rule now has a test of its own.
