# The model of the journal protocol

The simulator runs the real code, but samples interleavings. A wrong quorum shows only when several rare events coincide,
so `tests/model/journal.pml` checks every interleaving of a small instance. It was written from the code, not from the
design: `decide_recovery` is transcribed branch by branch. Nothing checks mechanically that the two still agree, except
for four quorum constants.

## Options

| Option | Outcome |
|---|---|
| Channels, and a process per role | Not tried. Every message in flight is state, and each message can be delayed for ever anyway. |
| Counters of members per state | Not tried. It loses which index holds which slice, and slices of two lanes combine by index. |
| Atomic steps on shared state, with the members sorted after each step (chosen) | One line of C removes up to 12! permutations, which makes the real 12, 8 and 10 checkable for one lane. |

## Abstractions

- **Messages.** A request is one step at its receiver, and may never happen. A reply is read at any later time: the owner
  counts `confirmed`, which no fault clears, and the recoverer keeps a snapshot of each answer.
- **Time.** There is no clock. A lease that was timed from before the recoverer's wait is gone at the end of that wait.
  This assumes clock rates within 5%.
- **Data.** Batch s writes block s. A batch that also carries all lower blocks stands for flush, checkpoint and
  carry-forward, and allows truncation.
- **Reads** happen after every step, at every gateway that would answer. More reads can only add violations.
- **The recoverer's own journal** is another instance of the model. So a recoverer is replaced only when its lease is gone,
  which is what `is_read_stale` shows for the owner. `recoverer_is_replaced_at_once` removes that assumption.
- **Not modelled:** forwarding, paging of answers, two members on one machine, and a rollback of etcd.

## Scaling

With N members, K data slices and write quorum W, the product derives the lease quorum L = K, the fence quorum
F = N - K + 1 and the absence quorum A = N - W + 1. Safety uses only F + L > N, F + W > N, A + W > N and W >= K. Each
scaled instance derives its quorums by the same formulas, so the first and third hold with no slack, as at full size.

| N, K, W | What it adds |
|---|---|
| 3, 2, 2 | The smallest with an undecided state, which needs W - K + 1 silent members in a fenced lane, so W <= 2K - 2 |
| 5, 3, 4 | The smallest with that and K < W < N, so that an acknowledged batch tolerates a fault |
| 6, 3, 5 | W - K = 2, as at full size |
| 12, 8, 10 | The real numbers |

This is an argument, not a proof of a cutoff. Two lanes and three batches are checked only in scaled form.

## Results

No configuration has a violation. Times include compilation, on one core of a shared 32-core machine at load 30 to 40.

| Configuration | N | Lanes | Batches | Faults | Recoverers | States | Seconds |
|---|---|---|---|---|---|---|---|
| `full_size` | 12 | 1 | 1 | 0 | 2 | 51,675 | 2 |
| `disk_faults` | 5 | 1 | 1 | 2 | 2 | 220,586 | 3 |
| `kept_batches` | 6 | 1 | 1 | 1 | 2 | 61,642 | < 3 |
| `two_batches` | 5 | 1 | 2 | 0 | 2 | 86,614 | < 3 |
| `truncation` | 3 | 1 | 2 | 1 | 2 | 368,753 | 3 |
| `two_lanes` | 5 | 2 | 1 | 0 | 1 | 183,559 | 4 |
| `lane_retirement` | 3 | 2 | 2 | 0 | 1 | 315,214 | 4 |
| `full_size_disk_faults` (deep) | 12 | 1 | 1 | 2 | 2 | 7,205,251 | 236 |
| `many_disk_faults` (deep) | 5 | 1 | 1 | 5 | 2 | 4,102,179 | 58 |
| `full_size_two_batches` (deep) | 12 | 1 | 2 | 0 | 1 | 451,890 | 11 |
| `truncation_with_fault` (deep) | 5 | 1 | 2 | 1 | 2 | 3,378,392 | 37 |
| `three_batches` (deep) | 3 | 1 | 3 | 0 | 2 | 933,291 | 9 |
| `two_lanes_with_fault` (deep) | 3 | 2 | 1 | 1 | 2 | 6,742,280 | 110 |

`lane_retirement` sends each batch on one lane. With resending it did not finish in 60 s, so resending and truncation
are checked separately, not together. All 23 weakened rules give a counterexample.

## Wrong guesses

- The first exception for a reported loss required the batch to have had its quorum at the decision. spin refuted it. A batch can
  reach its quorum later: its first slices rot, and the unfenced members then store the rest. That takes more faults than the code
  tolerates and the loss is reported, so the property was wrong, not the protocol.
- Not recording the truncation when a lane retires was expected to lose data. A later batch's commit watermark prevents
  that, and the takeover is undecided for ever instead. That added the progress property.
- The model did not find the bug below, because its first properties allowed EIO for any batch with fewer than K slices.

## A kept batch that never had its quorum

A takeover must keep a batch with 8 slices unless it can show that it was never acknowledged. Once the end is recorded, the
batch may have been read, so it cannot be dropped again. If one of its disks then fails before the adoption, its addresses
return EIO, and hide the acknowledged data under them. The simulator found this in 1 of 500 seeds.

| Option | Outcome |
|---|---|
| Drop it if 3 disks of every lane lack it | Rejected: with one undetected rollback, it drops an acknowledged batch that has 9 slices. |
| Drop it if 4 disks of every lane lack it (built) | Correct, but the failing seed did not change: 2 disks lacked the batch and 2 were silent. |
| Stay undecided below 10 known slices | Rejected: with 3 or 4 machines down, the last acknowledged write would be unreadable after a gateway crash. |
| Let a later recoverer drop it | Rejected: a value that was read would disappear. |
| Write its missing slices through the fence after the decision | The seed passed. It cannot help when the 4 disks that lack the batch are all silent, or when the recoverer crashes between the decision and the write. |
| Record a second bound, "served through", and let a later recoverer drop what is above it | Not built: it needs another state in etcd, and a batch that was read could still be lost to one disk. |
| Store spare slices on the answering disks before the decision (built) | 8 machines then hold 12 slices, at most 2 each, so any 2 machines can be lost, as after an acknowledgement at 10. |

A spare slice has a key of its own in the lane, so it does not change any disk's "absent" answer, and can be written before
the end is recorded. If every answering disk is full, the end is recorded without spares.

A spare slice names another member's index, so the model cannot sort the members when it has spares. `spare_slices` therefore
has N, K, W = 3, 2, 3, one batch, one fault and two recoverers: 270,767 states, no violation. With 4, 3, 4 the search did not
end within 60 s. The recoverer may store any index on any answering disk, which includes the product's choice. Two weakened
rules have counterexamples: recording the end first, and assuming that a silent disk holds only its own index.

## Handoff

Adding the catalog to `journal.pml` would multiply its states, so `handoff.pml` is a model of its own. It takes as given what
the first one shows: a decided journal has no reader or writer, and its recoverer has all acknowledged records. A request is
never withdrawn, and a gateway may read any earlier version of the volume's record. No violation: 59,029 states with 2 gateways
and 5 epochs, 667,953 with 3 gateways and 3 epochs. Eight weakened rules have counterexamples.

A ninth had none with 2 gateways: the controller's refusal of moves by a journal that is not open. In the model a recoverer
reads the catalog when it loads the volume. The product lists the volumes when the takeover starts, and needs the rule.

## Repair's fence quorum

The design asks for 8 fenced members of every layout since the last commit. A range does not record which homes formed a layout
together, so the product asks for 8 indexes with some fenced home and 5 indexes with all homes fenced. `repair.pml` checks that
rule with one chunk, a writer whose requests arrive at any time, superseded moves, and rollbacks that lose a fragment and a fence.
With N, K, W = 5, 3, 4, two moves and one fault it has 730,168 states and no violation; with three moves 9,816,743;
at full size with one move and two faults 4,225,166. One fully fenced index fewer, ignoring
former homes, listing without a fence, and committing while a listed chunk is undecodable each give a counterexample.

## Undetected rollbacks

A disk that loses less than one generation interval (3 s) of durable writes keeps its incarnation. That is the pair of
weakened rules `rolled_back_counts_as_absent` and `rolled_back_disk_accepts`, and both have counterexamples. The protocol
depended on disks that honor a flush. [disk-rollback.md](disk-rollback.md) removed that assumption.
