# A change of a volume's record waits for its owner

**Problem.** Attached volumes accept connections in an outage of the controllers, so their owner answers from its own copy of the record. It refreshed that copy by polling,
and `rename`, `resize` and `limit` returned at once. After `rename vm archive`, `create vm` and the death of all controllers, the plain name `vm` overwrote `archive`:

| Fault | Overwritten |
|---|---|
| All controllers killed at once | 7 of 12 attempts |
| All killed 3 s later | 0 of 12 |
| Only the leader killed, or paused | 0 of 8, and 0 of 6 |

The wrong guess was that this [needs a partition](../bugs/partitioned-owner-keeps-an-outdated-record.md).

## Options

| Option | Verdict |
|---|---|
| Resolve plain names only at a controller | Withdraws the promise about control outages for those clients, and leaves sizes and limits outdated |
| Poll faster, or through a node | Narrows the window, and adds messages to every outage |
| Take the owner over, as for a fence | Disconnects the clients of all its volumes |
| Wait until the owner's heartbeat reports the catalog cursor | Takes up to a poll interval, and fails for an owner that is cut off only from the controllers |
| **Send the record to the owner, through a node if necessary, and wait** | Chosen. One call per command, and none for a detached volume. |

## What the confirmation alone leaves open

| Gap | Rule |
|---|---|
| A listing or an earlier message arrives after the new record | Records have a `settings_revision`, and the owner takes only a higher one. A recovery raises all revisions to its control epoch's first, because a forced one can lose some. |
| A former owner has not noticed its takeover | A gateway answers from its copy only after the nodes have confirmed its journal, as for a read. It asks another thread by RPC for the same reason. |
| A release has committed, and its reply is lost. The volume is detached, so the command waits for nobody. | A gateway does not answer from its copy once it has requested the release. |
| A takeover is in progress | The recoverer confirms, once the former journal is fenced. Waiting for the adoption would fail every command with 8 or 9 machines. The recoverer keeps the record when it loads the volume again. |
| The rename has failed or is still waiting, and the previous name is used again | `RetiredName` stores the unconfirmed rename. A creation, clone or rename to that name first obtains the confirmation. The same holds after an unconfirmed deletion. |
| An idle forwarder does not reserve its requests | The leader also sends new limits to the gateways that report a client. It ignores failures, since one paused hypervisor should not fail the command, and a missed message costs only one burst. |

## Revocations

A revocation counted a silent gateway without a lease as stopped, although it reads snapshots without the owner. Two earlier attempts did not reproduce this, because another
gateway had fenced its journal. It repeats on real processes if the volume is detached and no other gateway runs: `revoke` succeeds, the controllers die, the gateway regains
its lease, and the open connection reads the snapshot.

- `revoke` now waits until the journal of every silent gateway with TLS is fenced, unless the volume has never had a snapshot and is no clone. That takes one running gateway, and no write quorum.
  So one dead hypervisor does not fail every `revoke`, which was the objection to waiting for the gateway itself.
- A fenced gateway that returned opened a new journal, and could read under it, or take the volume over, before its next periodic check. A snapshot session now confirms its
  credential once for each journal, and the owner checks local requests as it does forwarded ones. A dirty bitmap needs the lease too.
- The owner learns of the revocation from the same message as of a rename. That also lets `revoke` succeed during a read-only takeover.

Checking the credential after each regained lease was rejected: it would depend on clocks, and end backups after a short network fault in a control outage.

## Cost

The four commands fail after 24 s while the owner is down and no other gateway runs. A connection in a control outage takes one more round of lease renewals,
so it is refused while too few nodes answer for a read. Before, it was accepted and its requests waited.

## Tests

All 5 cases of `tests/system/test_record_changes.py` fail at f58c9f2. `tests/simulation/record_change_test.cc` builds the states above, and runs
random commands amid partitions, suspensions, crashes, handoffs and changes of leader, each followed at once by an outage of the controllers.
