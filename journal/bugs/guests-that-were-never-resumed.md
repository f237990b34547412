# The resume service left guests paused, or resumed the wrong one

**Found by** an independent test of guests.

| Symptom | Cause | Fix |
|---|---|---|
| Paused for good after a migration | The run state migrates, but not the error | A guest in `io-error` without any known error is resumed once all its writable disks accept writes. |
| Paused for good with a mirror job | The event names the job's filter node, which `query-block` omits | `query-named-block-nodes`. A refusal is logged. |
| After a restart of the service, guests were judged by their first error | QEMU never resets the `io-status` of a `-blockdev` disk | The service saves the errors with the guest's request counters, which show whether the record is current. |

By the code, a `cont` could also arrive just after the end of a migration and run the guest twice. The service no longer resumes a guest that is migrating.

**Cost.** A guest that EIO paused before its migration gets its request retried. The service takes 2 s to stop.

**Test.** `test_guest_paused_by_enospc_is_never_resumed.py`. A migration under libvirt was not tested.

An independent test of this fix found that it started a destination with `-S`, which it now leaves paused. It also showed the cost of the migration check: a refused guest stayed paused until its migration ended.

The service now bounds the time that the migration still needs, from its remaining pages and its bandwidth limit, and resumes the guest if that exceeds 0.1 s. The check also precedes each repeated `cont`, which had none.
The rest cannot be closed: QMP has no `cont` that is refused after a migration, and `pause-before-switchover` cannot be set during one. `test_refused_guest_is_not_resumed_during_its_migration.py` has both sides.
