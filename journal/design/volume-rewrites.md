# One way to rewrite a volume's content

## Problem

A flush, a carry-forward of the memtable or the index, a relocation by GC, and the decision of a former journal all store content that the volume already has. Each
must leave out the blocks that an unacknowledged record changes, or it restores old data. That rule was written five times. Each copy was right only because nothing
suspended between its look at the pending records and its `submit`, and nothing checked that. The planned work on large writes and on GC moves encoding to other
threads, which adds suspensions at exactly those points.

## Options

| Option | Verdict |
|---|---|
| A scope guard that the executor checks at each suspension | Rejected: it costs every suspension a test, and finds a wrong `co_await` only on a run in which it really suspends |
| One function that compares sources with the state, for all five | Rejected: a flush compares buffer identities in the memtable, and GC compares extents in the overlay. One type for both would be a variant with two unrelated branches. |
| **`Volume::submit_rewrite` with a builder that is a plain function** | Chosen. The builder gets the pending blocks and cannot suspend, so the mistake does not compile. |

`VolumeState::add_pending` asserts that no record of a rewrite covers a pending block, and `submit` refuses rewrites and relocations, so there is no second way in.
The assertion costs one lookup per extent, in a set that the rewrite needed anyway.

With it, `get_state()` became const. The two locks are private, `commit_relocations` and `commit_runs` assert that theirs is held,
and `set_phase` asserts its transition.

## Result

No behavior changed: seed 5 of the simulator had the trace hash `3b8791fe21735209` before and after.

## The last way in

31 calls of `get_mutable_state()` remained, each of which could have assigned an extent or replaced a memtable entry without a record.
Most only set a flag, so they now get a `VolumeBookkeeping`, whose operations leave the content unchanged. The three that do change it are methods of `Volume`.
`install_state` asserts that no record was submitted, and `take_state` that the volume is closed. Making each caller a friend of `Volume` was rejected,
because a friend can change everything.
