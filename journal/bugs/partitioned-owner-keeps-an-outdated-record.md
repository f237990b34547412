# A partitioned owner keeps an outdated volume record

**Found by** an independent test of operator commands under partitions.

**Symptom.** The owner reached the nodes but no controller, and each command succeeded.

- `vm` was renamed to `archive`, a new `vm` was created, and the controllers were killed. The plain name `vm` then read and overwrote `archive`.
- After a resize from 64 to 128 MiB and the same outage, the export had 64 MiB. A running vhost-user guest had the old size after 45 s, without an outage.
- After `volume limit --iops 50`, the volume served about 2,000 IOPS.

**Cause.** `JournalOwner::follow_catalog` refreshes the name, size and limits only by direct calls to the leader, and the owner keeps its volumes meanwhile.
Once no node reaches a leader either, `locate_without_controller` answers from that record.

**Fix.** The commands [wait for the owner](../design/confirmed-record-changes.md).

**Test.** `test_record_changes.py`.
