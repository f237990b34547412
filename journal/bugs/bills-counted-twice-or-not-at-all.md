# Bills counted requests twice, or not at all

**Found by** independent model-run tests of 0.3.0.

| Symptom | Cause | Fix |
|---|---|---|
| 52 MiB were billed for 36 after a volume took another's name. | A series is identified by name and tenant, and the total moved with the volume. | The volume's counters restart at a rename, an assignment and a restoration. |
| Three reloads lost up to 1,001 requests. | The traffic since the last report stayed in the old program. | The reload's state carries it. A last heartbeat would have lengthened the pause. |
| A forced permanent deletion lost all 40 MiB of a tenant's writes. | The report arrived after the record that named the tenant was gone. | The leader keeps that tenant for 5 minutes. |

A label with the volume's ID was the proposal for the first row. It still counts twice when a volume is renamed and renamed back, and it changes the series that users' queries join on.

**Test.** `tests/system/test_billing.py`.
