# A scrub stayed on an executor that could not reach a member

Seed 3 ended with a corrupt fragment that 8 scrub passes had not found. Two nodes were partitioned for good, and the controller heard both. A scrub's executor was chosen by the range alone, so 9 of 143 ranges
were scrubbed again and again by a node that could not list the other's disk. A repair rotates after each failure, but a scrub that misses a member does not count as failed: the scheduler repeats it as a new item.
The bug is as old as that repetition. It showed only now, because a change of traces put bit rot into one of those ranges.

From its fourth attempt on, a scrub now moves to the next member. `ScrubThatMissesAMemberMovesToAnotherExecutor` fails without that.

Wrong guesses: that the scrub's cursor had stalled, that the node still avoided the disk as late, and that the new repair writes on bulk threads had failed. Two added log lines showed the connect timeouts.

That left three gaps, which [a later fix](scrub-needed-one-executor-for-all-members.md) closed: a new leader counted the attempts from 0, slow members were no executors, and one executor had to reach all members.

## Seed 255 of the same run

The simulator's status check reported "every chunk is readable, but status is ...". The leader was 2 s old, named 4 machines that it had not heard, and claimed that 5 fragments were unavailable "in the worst case".

The first diagnosis was that the check was wrong, since the API allows a new leader the worst case, and a change to the check made the seed pass. An independent reading rejected it: the 5 came from a scan during
which 5 other disks had been silent, and they had been back for 1.6 s. The next scan waits for the measurements of a plan. The check is unchanged, and status now limits the scan's count to the disks that are unreachable at that moment.
