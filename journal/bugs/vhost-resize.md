# A vhost-user guest missed a resize, or got errors after one

**Found by** an independent test of guests, in three forms.

| Symptom | Cause | Fix |
|---|---|---|
| Writes to the new part failed for 30 s after a migration | The destination checked them against the size at its start | A request beyond the known size waits for a lookup. |
| A guest at its I/O limit never saw the size | A new size needed a new session, and the drain for it was given 1 s | The size belongs to the device, and a session outlives it. |
| A guest that migrated before the announcement never saw it | QEMU interrupts the guest only if its own copy changes, and the destination had read the new size at its start | For a queue that has served requests in another QEMU, the gateway announces one sector more, and the true size right after QEMU has read that. |

**Cost.** After a migration the guest may log two changes of its capacity. A request beyond the end waits while neither a controller nor the volume is available to its gateway.

**Test.** `test_vhost_guest_misses_a_resize.py` has the three forms, and each failed without the fix. `RequestBeyondTheKnownSizeWaitsForTheCurrentOne` replaces
the unit test of the drain, which no longer exists.
