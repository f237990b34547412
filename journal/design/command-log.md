# One record of the commands that have taken effect

## Problem

The HTTP server repeats a command whose outcome it does not know. Four mechanisms kept that from applying twice, each added for one defect:

| Mechanism | Covered | Gap |
|---|---|---|
| `CommandLog` | Every command with a binding, in all terms | It had no replies, so a repeated deletion found nothing to describe. |
| Five lists of request IDs in the volume's record and the counter | Fences, rollbacks, credentials and deletions | A repeated deletion got "not found". They also lengthened each volume's record. |
| A cache of replies | Deletions | Only within a term |
| The reply in `DeletionTable` | Attached volumes | Only for 30 s after the confirmation, and within its term |

So the deletion of a snapshot or of a detached volume could succeed and report "not found", if the leader changed before its reply.

## Decision

`CommandLog` records every request that has an ID, and commits with the change. A deletion stores its reply there too, and `handle_command` answers
a repetition with it. For a volume it first waits for the fence of the former owner. A repetition restarts the ID's retention of 2 minutes. The other three
mechanisms are gone. The counter's list is still read, to check a state of release 0.1.0.

| Option | Why not |
|---|---|
| Store the replies of all commands | A fence, a revocation and a rollback have steps after their change, so their handlers must run again. |
| One key per reply | Erasing a page would take up to 32 more operations, and a command's changes must fit one transaction. |

A page closes at 4 KiB, because each command writes all of it. A reply over 64 KiB, which is the acceptance of the losses of about 3,000 volumes, is not stored.
Its repetition fails, with a message that the request has taken effect.
