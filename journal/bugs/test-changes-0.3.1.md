# Existing assertions that the fixes for 0.3.1 changed

Each was read by a model that did not write the change.

| Test | Change | Verdict |
|---|---|---|
| `LowRateBatchOnFullDisksTest.AcknowledgedWriteIsKeptWithThreeKnownSlices` | The read fails until the missing machines return. | **Weaker on availability**, and justified: [the served value could be lost](unprotected-batch-was-served-on-full-disks.md). No test frees the space instead. |
| `NbdOverloadTest.SimultaneousRequestsOfManyConnectionsWaitAndAllRun` | One volume starts 4 large writes instead of 2. | Weaker for one reviewer, justified for another: the 2 came from [an underflow](limited-volumes-held-shared-budgets.md). A new test has the old bound with 20 volumes. |
| Guests in `test_qemu_guest.py` | They used only the exclusive name. | Weaker. Both names are now tested. |
| `test_concurrent_receives.py` | A round and an assertion were dropped. | Weaker. Both are back. |
| `JitterTest`, the slow transfer | It is sent once instead of being refused. | Stricter, but only the link's rate now implies that it outlasts its lease. |
| `UndecidedRepeatTest` | Success instead of EIO, with the content checked | As strict |
| `TrashApiTest.ShortageSpares*` | A shortage needs a waiting write and an entry with data. | Justified |
| `test_tenants.py`, `test_cli.py`, `test_data_keys.py`, `test_image_files.py`, `test_backup.py`, `test_second_site.py`, `test_libvirt.py` | New messages, units and names | As strict or stricter |

Not read by a reviewer: the expected messages for an empty `--user` and for the versions in `test_upgrade.py`, and the exact size after an import.
