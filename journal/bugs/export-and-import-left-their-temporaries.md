# An export left its snapshot, and an import its scratch volume

Found by independent model-run tests. The manual says that an error or Ctrl-C leaves nothing.

| Trigger | Cause | Fix |
|---|---|---|
| A fence during an export | The cleanup named the volume by its earlier export name, and got 404. | The cleanup finds the volume again by its ID. |
| Ctrl-C during a request to the API | SIGINT was ignored only while a child program ran. | A handler sets a flag for the whole command, which fails the running or next program. A second Ctrl-C ends the command at once. |
| A tenant imports under a name that another tenant has | The lookup gave 404, and a failed rename kept the scratch volume. | A refused rename deletes it. After a 503 it stays, because the rename may have taken effect. |

A creation of the snapshot or scratch volume that returns 503 is now followed by a deletion too, which also cancels a request that is still delayed. No test covers that.

Letting the API delete a snapshot by an earlier export name would have been shorter. But a receiver of 0.3.0 relies on that refusal.

Tests: `test_disturbed_export_leaves_no_snapshot_and_no_partial_file` and `test_import_under_the_name_of_a_foreign_volume_leaves_nothing`.
