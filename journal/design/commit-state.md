# The commit rule as a state machine, and a barrier around reads

## Problem

`Journal` kept 8 watermarks and flags of the commit rule in one class with RPCs, three latency estimates and the reporting of redundancy. None of their
orderings was asserted, and the rule could be tested only by running a cluster. `LaneSet` had 512 lines and four jobs. Four call sites paired the request of a
read's confirmation with its wait by hand, and a forgotten pair had already been [a bug](../bugs/suspended-gateway-listed-old-chunks.md). Two changes of the protocol
were planned on top of that: [read confirmation](read-confirmation.md) and [low-rate batches](low-rate-batches.md).

## Decision

| Part | Job |
|---|---|
| `CommitState` | Takes sealed batches and durable slices. Says when a marker is due and which batch is acknowledged. No I/O, no clock. Asserts its watermarks after each step. |
| `ReadBarrier` | `run_read` takes the read as a task, so its result cannot be had without the confirmation. |
| `Lane`, `LaneSet` | The health of members, the active lane, and which lanes hold needed batches. No I/O. |
| `LaneProber`, `LaneReplacer`, `ConfirmationSender` | The three loops that send RPCs |

The extraction was one commit that changed no behavior. The simulator's trace hashes of seeds 1 to 4 were the same before and after it.

## Options

| Option | Verdict |
|---|---|
| `CommitState` owns each attempt's slices and returns "send these" | Rejected. Slices keep arriving after the acknowledgement, for the reporting of redundancy, so the state machine would have had to keep acknowledged batches. It gets a `DurableSlices` value instead, which holds the rule about distinct machines. |
| Return the list of acknowledged batches | Rejected. The observer of one batch may append, and must see the watermark of that moment. `acknowledge_next_batch` moves it by one. |
| A guard object that the read must await | Rejected. Forgetting it would still compile. |
| `run_read` returns one `Result` | Rejected. Callers translate the barrier's errors and must not translate the read's, so the result is nested. |

## The property test

`CommitStatePropertyTest` stores real encoded slices in random order on two lanes. After each acknowledgement it gives `decide_recovery` what a takeover would find with
up to 4 unresponsive machines and 5 hidden rollbacks, and requires that no acknowledged batch is discarded. 100 seeds take about 0.1 s. With the marker left out,
or with a 3+9 batch acknowledged at 10 slices, it failed within 14 ms.
