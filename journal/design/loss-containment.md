# Containing a loss beyond the fault bound

## The problem

Two tests corrupted 5 slices of one journal batch and restarted the gateway.

- The batch held a small write, and an index merge had followed it. The block returned its **old data**. Recovery turned the lost record
  into a mapping to "lost" at the batch's sequence, and replay skips mappings below the root's `first_sequence`.
- The batch held a root. A root's header spans all addresses, so the whole volume became lost, and sweep then deleted every chunk.

Writing one test for each other kind of stripe showed that the design had no notion of a loss at all. On the old code:

| Lost | Result |
|---|---|
| Flush and GC records | 5 of 5 sampled blocks returned EIO although all were stored: a header has only the first and last address |
| The last write of an idle journal | Old data: nothing proved that the batch was acknowledged |
| A data chunk | EIO after 25 s, and no listing. A 512-byte write to it got the retryable error, on which a guest pauses for ever. |
| An index run (read in the code) | The load retried for ever, and held one of the gateway's 32 load slots |
| 5 disks of a range, all removed | The range was never repaired, and health stayed `unavailable` |

## Records that locate chunks

| Option | Verdict |
|---|---|
| Ignore a lost flush, GC or root record, and use the earlier state | Wrong. On the acknowledgement the source chunks are deleted and the flushed batches are truncated. |
| Delay those deletes and truncations until the next checkpoint | The checkpoint's root has the same problem, and GC frees space a journal length later. |
| Rebuild the mapping from address lists in the chunks | It needs a listing of all disks, and the order of two chunks is known only from the lost records. |
| **Copy these records into every slice** | Chosen. Any slice that tells that a batch existed also restores them. |

The cost is 8 times the bytes of those records. By calculation, a flush of 1,024 scattered blocks has a record of about 7 KB, so 84 KB on
the disks beside 12 MiB of journal and chunk: 0.7%. The journal's length and the carry-forward budget count them at that size. Without that, carrying
index changes could have taken the whole journal. The effect on speed was not measured.

Lost data records are resolved in a separate backward pass, which yields the blocks that no later write or mapping replaces. That is applied last,
so no rule about sequences can skip it.

## The last batch

A batch with 7 slices at the end of a journal was either acknowledged and damaged, or never acknowledged. With 3 or more damaged disks in its lane,
the disks can look the same in both cases.

| Option | Verdict |
|---|---|
| Discard it, and report a possible loss | Release 0.1.0. The first random seed found old data. |
| Keep it as lost only with more than 4 damaged disks | Built next. A write with 10 slices, of which 3 were erased, still returned old data with success. |
| Store the commit watermark before acknowledging a batch with under 12 slices | Not built: exact, but every batch is acknowledged at its tenth slice, so writes would wait for the slowest disk or a second round trip. |
| Keep it as lost whenever it may have been acknowledged | Built, and refuted after about 1,000 seeds (7820036 at commit 12b0d8e). Four disks were rolled back while every stripe was whole, and their nodes' restart left a batch unacknowledged. The takeover then declared writes lost, within the bound. |
| **Also keep it as lost if an acknowledged batch before it is lost** | That proves that the bound is exceeded. Disks that miss the last write have usually missed the one before too. |

- Otherwise it was discarded with a report. [undecided-blocks.md](undecided-blocks.md) has the rule that replaced that.
- While silent disks could still show that it was never acknowledged, it is undecided instead.
- If it has no lost record, as with only a flush or a GC move, it is kept whole.
- An idle journal appends one empty batch after 0.1 to 0.2 s, whose commit watermark is the proof. Sending the watermark with lease renewals would cost
  no write, but a node's restart would forget it.

## Lost chunks

The controller knows which chunks repair could not decode, but not whether they are garbage. The owner knows what is referenced, but reads only
some of it. So both only name **suspects**, and the owner **audits** them: it scans the indexes, and reads the suspects that they refer to.

- Deletes wait during an audit. Otherwise a chunk that GC has just freed looks lost.
- Only answers count: absent, corrupt, or a removed disk. The random runs within the fault bound fail if any loss is recorded.
- Marking unreadable blocks as lost at once was rejected, because it cannot be undone when a disk returns.
- The acceptance is a list of chunk serials in the catalog. Editing roots instead would not work for a snapshot with clones. A watermark would also have accepted
  later losses of old chunks.

## What the random runs found

`strew_simulate --exceed-fault-bound` passed 8 of its first 24 seeds, when the scripted tests of journals and indexes already passed.

| Finding | Change |
|---|---|
| A short chunk lost only parity and padding. Every read succeeded, and repair could never complete it. | Such a chunk is rewritten without an operator. |
| After an acceptance the copy of the remaining blocks failed 299 times, because GC reads across small gaps, and the gaps were the lost blocks. | It then reads each extent alone. |
| Ranges with 5 removed disks stayed blocked. | Repair does not wait for a removed disk. |

A scripted test found that overwriting the lost blocks ended the report and the retention before any operator saw them. Now only the return of the fragments does.

## A loss within the bound

Checking the manual's claim that any 4 machines may be destroyed at health `ok` found one more. A disk that returned with a copy 20 ms old had
its chunks reconciled, but not its journal slices. The batch stayed at 11 slices with health `ok`, and 4 erased machines then lost the write. A gateway now
rewrites the batches from before any restart of a lane member, which it sees in the lease replies. Asking the disk which slices it has would save
the rewrite only for idle journals: a busy one has incomplete batches after every restart, and so rewrites all earlier ones anyway.

## Runs

A run of scattered changes spans nearly the whole volume. So one chunk with 7 fragments made most of a volume unreadable, and all of it read-only.

| Option | Verdict |
|---|---|
| A few covering ranges per run in the root | No help for scattered writes, and roots are copied into every slice. |
| The run's addresses in a second chunk | It gives exact errors, but the data stays unreachable. |
| The whole run in a second chunk | 12 more fragment writes per checkpoint. If 5 of 12 machines are destroyed, both copies of a one-block run are lost in 17% of cases. |
| **A copy in each data fragment of the run's own chunk** | Built. It survives any 7 losses, with no further request. |

A run of one block costs nothing more, because its other data fragments were padding. By calculation, at 8 bytes per extent the larger ones add 56 bytes per
scattered 4 KiB block each time that they are written: 1.4%. The effect on speed was not measured.

## Audits in a loop

Seed 14173029 at commit a0a7b07 ran 1,280 audits and 482 failed merges. One chunk of a base was unrepairable but readable, which asks for a merge. Another was lost and
not accepted, which fails that merge. The merge is now requested only if it can succeed. An audit that fails or leaves work also backs off, from 0.5 to 32 s.

## Not done

A lost page of a base makes its addresses unreadable while their data chunks are intact. They are kept, but no tool rebuilds an index from them.
The segment list and the directories have since got [copies](../bugs/lost-segment-list-made-a-volume-unreadable.md).
