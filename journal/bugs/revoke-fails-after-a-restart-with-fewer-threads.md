# `volume revoke` fails after a restart with fewer threads

**Found by** an independent test of revocations in a read-only takeover.

**Symptom.** With 3 of 12 nodes down, a TLS gateway restarts with 1 thread instead of 2. It serves reads, but `revoke` fails with "is being taken over".

**Cause,** by the code. `credential_api.cc` counts the record of the former thread as a stopped gateway, which health ignores.

**Fix.** The recoverer [confirms the new record](../design/confirmed-record-changes.md) itself, so the command no longer waits for the adoption.
