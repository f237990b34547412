# A repair task's result is counted

## Problem

The controller commits a move when a task's reply has the target in `complete_mask`, and the former disk then drops its copy. The task computed that mask as
"writable and not incomplete", from two sets that started as "all" and "none". So success was the default value: a new early exit that set no bit would have reported it.
The partial result of a running task rested on a comment, that batches start in ascending order and leave a set only after their writes. No bug was known, but
streamed writes, larger batches and work on other threads each change that order.

## Options

| Option | Verdict |
|---|---|
| Invert the sets, and set the bits at the end of the task | The end is one more place that must know about every failure. |
| List the target again after the last write | It proves the result, but costs a listing per task, does not cover a partial result, and cannot see a corrupt fragment that was not replaced. |
| **A ledger of the listed chunks** | Chosen. It costs one set of chunk IDs per task. |

`RepairLedger` has no I/O. Each listed chunk is pending until the task states, for each member, why it needs no further write: it has listed the fragment, it has
acknowledged the write, or no source can ever supply it. A member is complete if its count equals the number of chunks. The partial result ends at the first pending
chunk, whatever the order. Counting a chunk or a fragment twice aborts the process.

## Evidence

No earlier test polled a task whose writes finished out of order. `RepairCompletionTest` does, with random write latencies and one failing write, and compares each reply with
the disks. It catches two planted bugs: a write that counts before its reply, and one that counts although it failed.
