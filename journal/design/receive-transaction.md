# A receive is a transaction in the catalog

## The problem

In 0.3.0, `snapshot receive` was up to ten API requests: check, rename, fence, snapshot, rollback, create, resize, snapshot, delete, rename. It excluded other receivers by fencing, and named the volume by its
export name. Independent model-run tests broke that in seven ways ([the bugs](../bugs/receive-was-a-series-of-commands.md)). The API binds a request to a volume ID once, and repeats it for up to 24 s. So an export name
is a precondition only at the first binding, and a reply describes the volume as it is at the last attempt.

## Options

| Option | Result |
|---|---|
| A precondition on the fence count in every request | It closes three of the seven. The client check, the names and the late clone remain, and an old leader ignores the field. Not built. |
| Receive into a clone, and swap the roots at the end | The volume would stay usable. But chunks belong to the volume that wrote them, so each increment would add an ancestor. Not built. |
| **A `Receive` in the volume's record** | Chosen |

## The steps

Each is one value in etcd, so it commits as a whole however large the roots are (`VolumeCatalog::defer_staging`).

| Step | Condition | Change |
|---|---|---|
| Start | The client check of a deletion, with the owner's flag; no `--abort` since the request's binding | Record, fence, temporary name |
| Preparation, in the same request | Same ID, not aborted, detached | Undo snapshot, the base's root, the stream's size |
| Commit | Same ID, not aborted | Snapshot, no undo snapshot, fence, own name, no record |
| Abort | | `is_aborted`, fence. A first copy is deleted instead. |
| Undo, in the same request | Aborted, detached | Old root and size, no undo snapshot, fence, own name, no record |

Start and abort have two commits because only a detached volume's root can be replaced, and the fence must precede the release. Between them the volume is hidden, and any abort completes the work.
All other routes are checked against the record when they commit, by a list of those that are allowed. A reply with an export name is checked too: a repeated `fence` would have handed the receiver's URI to a VM.

## Growth

0.3.0 kept the data beyond the old size in a second volume, because a volume cannot shrink. The undo now restores the size with the root, which removes that volume, its quota and a second copy of its data.
The first guess was that no gateway remembers the size of a detached volume. A forwarding gateway does, for 10 minutes, and takes the maximum. Its route now forgets the size at a fence.

## Upgrades

A leader of 0.3.0 would ignore the record, so a start needs cluster version 2. The old series was not kept for the time before `upgrade finalize`, because it loses data. `--abort` works throughout.

What 0.3.0 left unfinished is undone by the command, with routes that every release has. It needs evidence beyond the name: the undo snapshot's origin, or an export name that shows the rename.
An unfinished first copy of 0.3.0 has no evidence, since `volume create` makes the same record. It is never deleted, and the next receive names it in its refusal.

## Costs

- No receive between the upgrade of the command and `upgrade finalize`.
- A start waits for the volume's gateway or its takeover, as an unforced deletion does.
- A first copy is fenced at its commit, so it opens only by its export name, as after any later receive.
- A job that snapshots every volume gets 409 for one that is receiving, instead of a snapshot of partial content.
