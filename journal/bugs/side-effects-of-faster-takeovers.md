# Two side effects of the faster takeovers

Both came with the takeovers that read on demand and start after 2 s. Neither lost data. Each broke an assumption that other code made and did not state.

## A forwarded write went to the replaced owner

`test_forwarded_requests_reach_the_new_owner[write]` passed in two full runs, and failed in the next two: the client's connection was closed.

A write to a replaced owner has an unknown outcome, which ends the session. So an owner's token says whether it may have been replaced, and the forwarder then asks the leader first. The owner said so once its
lease of 3 s had expired. That was exact while every takeover waited for the lease. Now the leader replaces a silent owner 2.5 s after its last renewal, and the takeover takes 40 ms, so for 0.5 s the
former owner claimed a lease and another gateway served the volume. A forwarder refreshes an idle route every second, which usually hid the window.

| Option | Why not |
|---|---|
| Delay the takeover until the lease has expired | It gives back 0.5 s of the 3 s target, for a signal that safety does not need. |
| The owner reports the age of its last reply from the leader | In a control outage, every forwarded write would wait for a lookup that times out. |
| **The owner reports a last renewal that is over 1 s old** | Chosen. A node reports a renewal for that long, so no takeover of a silent owner starts earlier. A healthy owner renews every 0.5 s. |

`ReplacedOwnerTest` shifts the partition through one second in 5 steps. All 5 failed before the change. The test on real processes then passed 12 times in a row on a loaded host.

## Adoptions stalled until the idle timeout

A recovered memtable takes memory from the start of its adoption until the journal is back within its configured limit. The truncator raises its own limit by 2.5 times the memtables that it cannot flush yet. It also
counted those that still waited for memory, and so were in no batch of this journal. With 15 of them waiting, it saw no reason to flush the adopted ones, which kept the memory for which the 15 waited.
Only the flush of idle volumes, after 5 minutes, ended each round. A volume that waited could be read, but not written.

The truncator now counts only memtables that have been appended. `ManyTakeoversTest` stalls for its 120 s without that, with 16 journals of 512 KiB.

| 24 journals of 120 MiB, one run each on a loaded host | Before | After |
|---|---|---|
| With a write quorum | Over 400 s | 47 s |
| Without one for the first 45 s | 370 s | 84 s |
