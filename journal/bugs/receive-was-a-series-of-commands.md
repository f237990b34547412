# A receive could outlive its abort, publish partial content, or act on another volume

Found by independent model-run tests of 0.3.0.

| Symptom | Cause |
|---|---|
| A receive went on after a successful `--abort`, and later rolled back the VM's writes. | The reply of its repeated rename had the export name from after the abort's fence. |
| A repeated receive reported "tuesday", and the volume had Monday's content. | The killed receiver's snapshot was stored between the listing and the rollback of the undo. |
| `before-receive` appeared after an abort, and blocked all later receives. | Likewise for the undo snapshot. |
| A delayed rename gave half-received content the name `vm1`. | A renewed binding is not checked against the export name. |
| A delayed `volume clone` captured half of each day. | Nothing told the controller that the content was partial. |
| A tenant's running volume `vm1.receiving.new` was deleted. | Leftovers were recognized by their name. |
| A VM that had connected in a control outage was fenced. | The command read only the recorded clients, not the owner's flag. |

All have one cause: the controller did not know that a receive existed. [The design](../design/receive-transaction.md) has the fix, the options and the costs.

Tests: `ReceiveTest` delays each request across an abort, a later receive and an election. `test_second_site.py` has the paused gateway, the outage, the names and the leftovers of 0.3.0.
`test_concurrent_receives.py` checks random races against a model.
