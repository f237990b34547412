# A flag in the root replaces the relay of client records

## Problem

A rollback or deletion without `--force` must not run under a client, and an attached volume must accept clients while no controller
answers. So something other than the controller has to remember such a client.

Up to f58c9f2 that was the gateway's state directory and the memory of 5 nodes. The controller then had to prove that no record was still on its way, from the
nodes' queues, their restarts, and durable marks on gateways. That proof had at least 8 defects ([first](../bugs/unrecorded-clients.md),
[second](../bugs/lost-or-queued-client-records.md)), and two were still open: a [starting gateway](../bugs/renamed-gateway-lost-its-mark.md) lost its mark before it
had reported all clients, and a late record listed a client that had gone. The common cause is that the record and the volume had different fates.

## Options

| Option | Result |
|---|---|
| Fix the two open defects in the relay | Both fixes had passed 8 of 8 runs. Each earlier fix had been followed by further defects, and every volume stayed blocked by any gateway that did not return from a power loss. |
| Refuse new clients without a controller | The simplest, but it withdraws the promise that attached volumes accept connections. |
| **A flag in the volume's root** | It is as durable as the client's own writes, and moves with the volume. It was rejected once because it needs a write quorum. |
| Client identities in the root, removed when the record arrives | It would save the later fence. It needs a second ordered protocol between gateway, owner and controller, which is what failed before. Not built. |
| Pass the report through a node, without a queue | It would save the flag when only the gateway is cut off. A paused node can deliver a report after an election, which is the open defect again. Not built. |

The flag is a fence count. A fence therefore clears it without a write. An outdated flag still retires the volume's name, because the fence may
have preceded the controller's knowledge of a client that used that name. So does a forced deletion that no owner answers.

At first the released root kept the flag. A test on real processes found that a snapshot of the detached volume then copied it into every clone, where a fence could not clear a
higher count. Now a release hands the flag to the controller beside the root, and no root in the catalog has one.

## Asking the owner is not enough

A gateway that is cut off from the controllers can set the flag between the owner's answer and the deletion's commit.

| Option | Result |
|---|---|
| Release the volume first, as a rollback does | A release flushes, and a deletion must work on a full cluster. |
| The answer is valid for some seconds | It relies on clocks, which stop in a suspended VM. |
| **The owner raises no flag after its answer** | It resumes when a leader of the same or a later term says that the volume exists and no deletion is pending. |

During a takeover the recoverer answers. It has every acknowledged root, and can raise the flag only after its adoption, which advances the epoch that
the deletion checks. So a volume can be deleted with 8 or 9 machines.

## Costs

- Without a controller, a new client is refused with fewer than 10 machines, during a takeover, and if the controllers failed in the middle of that volume's deletion.
- After such a client, the volume's next rollback or deletion needs a fence or `--force`, even if the client has closed its connection.
  To keep an ordinary election from causing that, a client first waits until the gateway has had no answer for 5 s. The relay waited 1 s.
  Counting those 5 s from the client's own report was wrong: with hung controllers its lookup has already taken up to 6 s.
  Counting only from the last heartbeat was wrong too: the simulator flagged a client that came just after an outage, so a first report always gets 1 s.
- An unforced deletion of an attached volume takes one more call, and needs a running gateway.

In return, a stopped gateway no longer blocks the volumes that it had no such client of, and a gateway without a state directory admits clients in an outage.

## Earlier releases

An upgrade restarts all nodes, which loses their queues. f58c9f2 would have marked every gateway for that, so the first new leader does the same, once. Converting those marks into
flags was rejected, because every existing volume would have needed a fence. The entry is keyed by the gateway's ID, and the gateway reports its stored clients before it opens a journal.
That closes the defect of the starting gateway for old data too.

## Tests

`tests/simulation/client_record_test.cc` and `tests/system/test_client_records.py`.
