# Disks that return with old content

## The problem

Release 0.1.0 detected a rollback by a counter that each disk advanced every 3 s and the controller recorded. Any other disk was
believed when it said that it lacked a batch. Four scripted simulations broke that, and the first three did so on real processes too:

| Steps, on 12 machines | Result |
|---|---|
| Copy 4 disks, write, kill their nodes and the gateway, restore the copies | The write was gone, although 8 slices existed. |
| The same with older copies, taken while the controllers were down | The last write was gone. |
| A write with 10 slices, one old disk, and 2 nodes paused for 8 s in the takeover | It was gone, although 9 slices existed. |
| Pause the owner, fence 8 disks, roll 4 of them back, resume the owner | It renewed its lease and answered a read after the decision. |

Neither the simulator nor the model could find these, because both were told the assumption: the simulator aged each copy for 10 s, and
the model listed an undetected rollback as a weakened rule. The caveat in the manual was the bug report.

## Which answers prove that a batch is absent

| Option | Outcome |
|---|---|
| Record the counter more often | Not built: a window remains, and an outage of the controllers makes it any length. |
| Record a counter elsewhere with every append | Not built: a second round trip for each write. |
| A new incarnation at every start | Not built: a power loss would look like damage, and each restart would replace lanes. |
| Demand 3 proofs in every case, and count no restarted disk | The model refutes it (`discard_always_needs_proof`): every total power loss reports a loss. |
| No restarted disk counts for a lane that is older than its start | Not built: lanes live as long as their gateway, so one rolling upgrade would remove all proofs. |
| A disk proves absence from the first sequence that cannot have been sent before its start (built) | No device write and no new request. |

A lease renewal carries the lane's first unsent sequence. That alone is not enough, because a renewal can be built before a restart and
arrive after it. So the reply has a random ID of this start, and only a renewal that repeats the ID counts.

Without 3 proofs, a batch is discarded only if its known slices and the silent disks together are under 8. The first plan counted the silent
disks of all lanes together, since slices combine across lanes by index. But each lane orders its disks differently: 4 dead machines of 12
can cover all 12 indexes in 3 lanes. After a power loss even a batch that nobody had sent would be undecided, with unknown addresses. An
acknowledgement is within one lane, so the count is per lane.

The rule that dropped a decodable batch which 4 disks lacked is gone. Spare slices already protect such a batch.

What no rule can do: if undetected rollbacks leave an acknowledged last batch with 7 slices, the disks are exactly as after a power loss
during its write. That batch is outside P2, and it is discarded without a report.

## Fences

| Option | Outcome |
|---|---|
| Fence 9 disks, so that 5 remain | Not built: no takeover with 8 machines. |
| The recoverer keeps renewing its fences | Not built: the owner can be faster, and the recoverer can be dead. |
| The controller lists the closed lanes when a disk registers (built) | A disk already served no lane before that reply, and a journal is closed in etcd before its first fence. |

## Undecided batches

With fewer proofs, a batch can now be undecided with 11 machines up: a power loss in mid-write, after which one machine stays down. In 0.1.0
that made every volume of the gateway read-only. The decision now records a range, which later decisions can only narrow. Volumes without a
record in the range are adopted at once. [takeover.md](takeover.md) had rejected a lower bound as another state; it took one field.

A committed batch whose disks are down used to block the addresses of all later batches too. Records have no conditions, so the later ones are
now replayed around it.

A volume that an undecided batch does change stayed read-only as a whole. To take writes, it would have to carry the pending addresses through
adoption, snapshots and later takeovers, and stop sweep and GC, since the batch may refer to chunks. A guest would gain little, because it first
repeats the very write that is undecided. It was [built later](undecided-blocks.md).

The owner also makes such batches rarer: it sends nothing on a lane in which its renewals reach fewer than 10 members. A new lane counted as
reachable at first, which let one batch through on each; it now waits for its first renewal.

## Checks

| Model configuration | N | Undetected rollbacks | States |
|---|---|---|---|
| `undetected_rollbacks` | 5 | 4 | 325,982 |
| `power_loss` | 5 | 1, or another fault | 54,657 |
| `mixed_faults` | 5 | 2, or other faults | 381,670 |
| `truncation_with_rollbacks` | 3 | 2 | 1,463,908 |
| `two_lanes_with_rollback` | 3 | 1 | 105,325 |
| `full_size_rollbacks` | 12 | 4 | 1,990,418 |

`truncation_with_rollbacks` failed once. An acknowledged batch that carried older blocks forward fell below K slices, and the owner truncated the
batches under it, so a value that had been read disappeared. The exception for such a stripe had covered only one of the two read properties.
It now covers both, but only for the blocks of the discarded batches.

Four rolled-back disks are within the promises only for stripes with 12 fragments, and under load some have 10 for a moment. So the simulator
waits until it has seen 12 device writes of every stripe of the phase, and only then restores the copies.
