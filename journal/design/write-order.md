# One state machine for the order of writes

**Problem.** A write held its token while it waited for a probe, a permit, credit, its payload or free space. Eight timers in four files broke the resulting deadlocks, and there were
five write paths, each with some of the rules. Independent model-run tests showed the effects: [a deadlock](../bugs/overlapping-forwarded-writes-deadlocked.md),
[payloads that were sent repeatedly](../bugs/token-expired-during-its-transfer.md), [timeouts in queues that advance](../bugs/overload-failed-requests-that-advanced.md),
[unused tokens](../bugs/unused-tokens-delayed-other-clients.md) and [closed connections](../bugs/waiting-writes-closed-their-connections.md).

## The design

`WriteOrder` decides, without I/O. `OwnedVolume` runs the writes, and `write_attempt.cc` has the one sequence of steps that NBD, vhost-user, NVMe/TCP and forwarding share.

| Rule | Mechanism | Replaces |
|---|---|---|
| Wait first | Space, a handoff and the admission permit come before the position. | Tokens for writes that could block trims |
| Keep the position | A lease of 0.5 s, renewed while the client advances or the payload's connection lives | Lifetimes by age, doubled for the whole volume |
| Hold nothing that an older write needs | A payload that needs credit is sent only when all older overlapping writes have started. | The expiry that ended the deadlock |
| Return it on every exit | A destructor, and `RETURN_TOKEN` by an ID that the forwarder chooses, since the token's reply may never be read | A reload's wait of 2 s |
| "Not started" may be repeated | `write_volume` shows the state of each part. | Cancellations after 10 and 30 s that ended the session |
| One deadline | Time in the order counts only while the volume refuses writes. | Three postponements by unrelated successes |
| A local write defers a handoff | Until it ends or its lease lapses | |

`write_order.pml` checks the order and the absence of deadlock for 2 writes with every feature, and for 3 writes with closes or with credit. Three writes with every feature had over 23 million states, and that search was stopped.
The model has no handoffs, deadlines or exclusive sessions.

## Options

| Option | Verdict |
|---|---|
| No write waits, and a late one skips the blocks that later ones have written (Thomas's write rule) | Rejected on paper. A block that the later write covers only in part has no linearizable result, and a vhost-user write's tags depend on how it is divided. Both would still need the waiting. |
| Send a payload once the older writes have *arrived* | The model has a deadlock: a small write that has arrived waits for a large one, which needs the credit of a third. |
| Make credit inactive while a write waits | A queue's total credit is bounded too, so the deadlock would only need more writes. |
| Count a write as arrived with its header | The header is handled on a bulk thread, and a paused forwarder would then block others for the connection's 8 s. |
| No lease extension | A client that is slower than the lease could never write a contended block. The extension is now per session, and only after a loss. |

## Release 0.3.0

Nothing is gated. An old owner sets no `turn`, so the forwarder neither renews nor waits. An old forwarder sends no `token_options`: its token gets a lease of 2 s, and its large write is refused
after 2 s out of its turn. So until that gateway is upgraded, its contended write that takes over 2 s to transfer is repeated until it times out. The old owner would have allowed 8 s.

## Cost

A forwarded write that overlaps one which has not started needs a further round trip. One that takes over 125 ms to arrive sends 8 small calls a second. A small write now waits for all older overlapping writes that advance, instead of revoking them: on throttled disks behind a queue of 4 MiB writes, an independent test completed 9 in 35 s, against 362 with 0.3.0.
Every local write now has a map entry and a cancellable task.

4 KiB writes at depth 32, alternately with 0.3.0, three times for 4 s on 4 cores of a host with a load average over 100. The ranges overlap, and the new build had other changes too, so a cost of about 10% is neither shown nor excluded.

| | 0.3.0: IOPS; gateways' CPU µs per write | This design |
|---|---|---|
| Local | 17,753, 16,553, 15,438; 33, 36, 38 | 14,399, 14,764, 17,315; 40, 42, 36 |
| Forwarded | 10,027, 8,115, 8,693; 63, 76, 66 | 8,658, 8,233, 9,404; 75, 72, 68 |

## Results

| Run | 0.3.0 | This design |
|---|---|---|
| Contended writes of 6 MiB, on one core with 24 busy loops | 3 of 4 got ENOSPC, after up to 49 s | None of 6 failed or was repeated. They took up to 29 s. |
| The independent check: seed 4030 with the scenarios that had failed, and seed 4033 for 280 s, each alone on 3 or 4 cores | | No violation in 521,000 requests |
| The scenarios of CI's independent check, on 4 and on 2 cores | | The longest write outside a fault took 0.1 and 0.3 s, so CI now has the limit of 10 s. |
