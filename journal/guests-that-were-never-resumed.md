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

An independent test of this fix found that it started a destination with `-S`, which it now leaves paused. It also showed the cost of the migration check: a refused guest stays paused until its migration ends.
