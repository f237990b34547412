# Open: a retired cluster key still unwraps the data key

**Found by** independent model-run tests, on 12 of 12 holders and in 3 of 3 etcd databases.

**Cause.** A rotation removes the old wrapping from the state. The earlier values stay in the holders' logs, in their freed segments, and in etcd's files.

These options were examined in the code. None was built.

| Option | Obstacle |
|---|---|
| A checkpoint after the rotation, and zeros over the segments that it frees | Every earlier compaction has freed a copy too, so every deletion must erase, and a disk of 0.3.0 needs a pass over its free space. Zeros before the catalog's record make the log look damaged after a crash, and afterwards the sectors may be reused. So it needs a durable "to be erased" state in the catalog. |
| Compacting and defragmenting etcd | Its API erases neither the write-ahead log nor the replaced database file. |
| Keeping wrappings out of the control state | The data key would no longer survive the loss of all `data-keys` files. |
| A new data key at each rotation | The only complete fix. It needs a rewrite of all data, which the chunks of a snapshot with clones do not allow. |

The manual now states the limit. dm-crypt under the nodes and etcd avoids it.

**Test.** `test_retired_key_unwraps_nothing_on_the_disks`, expected to fail.
