# Status reported damage that did not exist

**Found by** an independent test of the API.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A drain made health `degraded` for moments. | A commit that was not staged yet counted as unconfirmed redundancy. | Status stages it, and replies after the sync. | `test_drain_makes_health_degraded.py`, `SpareMachineRedundancyTest.MachineDrainLeavesHealthOk` |
| With 5 machines silent, "some data cannot be read" although all of it could. | In a mass silence no range is measured, so empty ones counted. | A range with 5 silent disks is measured, and counts unless it is empty. | `test_status_calls_readable_data_unreadable.py` |

**Cost.** Health is `degraded` instead of `unavailable` until the first such range with data is measured. Beyond 16,384 such ranges, data is assumed.
