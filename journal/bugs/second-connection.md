# A second connection unlisted a mounted guest

**Found by** an independent test of clients.

**Symptom.** After a gateway restart, QEMU opened and closed the volume a second time before its guest had reconnected. A rollback
without `--force` then succeeded under the guest.

**Cause.** Any connection of the same process counted as the reconnect, so closing it ended the record.

**Fix.** A process that was once interrupted stays listed until it has closed its connections and exited. The gateway checks for
that every 100 ms.

**Cost.** A rollback or deletion needs `--force` if such a process has detached the volume and still runs. Each exit of a local
client costs one more report.

**Rejected and remaining.** Counting connections cannot tell a reconnect from a further connection.

**Tests.** `clients/test_second_connection_unlists_a_client_that_will_reconnect.py`.
