# Chunk writes: fences, stragglers and full disks

These three decisions were made by reasoning and are held by `tests/unit/chunk/write_test.cc`. The alternatives were not
built or measured.

## A fence refuses some fragments

The cheap option is to resend only the refused fragments under the newer range. It is wrong. Suppose that fragment 3 moves
from disk A to disk B, and repair cannot reach A, so A is not fenced. A accepts fragment 3 under the old version. The other
11 refuse, and accept the resend after repair has listed them. The writer sees 12 successes, repair never sees the chunk, and
after the commit A drops its fragment with nobody told.

So one attempt uses one range version. If 10 fragments were accepted, they were accepted before their disks were fenced,
repair's listing finds the chunk, and the refused ones are reported as missing. Otherwise the attempt is deleted and the chunk
is written again under a new ID. The refusal carries the new range, so this needs no controller. The cost is one more encode
and transfer, and only while the gateway's map is stale for that range, which is at most one 250 ms poll.

## The last two fragments

| Option | Problem |
|---|---|
| Wait for all 12 | A paused node stalls every write to its ranges |
| Cancel at 10 | Every chunk needs repair, at 8 reads per fragment |
| Finish in the background (chosen) | Memory grows while a disk hangs, so it needs a bound |

Stragglers are limited to 128 MiB. Beyond that the oldest are cancelled and reported, as is one whose disk the controller
marks suspect. Reports are sent only after the quorum, because a reconcile that ran earlier would not find the chunk. Flush and
GC wait for their stragglers about as long again as the quorum took, so that they cannot outrun the slower disks into that limit.

## Full disks are not treated like dead disks

The first design accepted any range with 10 disks that are up and have room. But a fragment that is skipped for lack of room
becomes repair work, and repair may use the reserve. Client data would thus enter the reserve by a detour, and then stay
degraded once that is full too. A client write therefore needs room on every disk of the range that is up. Flush and GC still
accept 10, because they must run for journals to be truncated and space to be freed. To keep this from stranding space, the
writer takes the emptiest of 4 ranges, by the sum of the squared fill of their disks.
