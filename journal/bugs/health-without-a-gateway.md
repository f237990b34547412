# Health after the last gateway is removed

A review suspected that health becomes `ok` with an unrecovered journal once `strew gateway remove` has removed the last gateway. That is no bug:

- The removal is refused while the gateway's journal has volumes, and health stays `unavailable` (`StatusTest.LastGatewayCannotBeRemovedWhileItsJournalHasWrites`).
- By the code, a removal erases only the gateway's own record. Journals in recovery and volumes with unchecked writes have their own records, which make health `degraded`.

If all volumes are detached and checked, health is that of a new cluster whose first gateway has not started.
