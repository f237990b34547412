# Cinder kept a refreshed host attached, and detached a bystander

**Found by** an independent model-run test of [the earlier fix](cinder-counted-users-in-its-records.md). The second symptom was a regression of it.

| Symptom | Cause | Fix |
|---|---|---|
| A host was refreshed, and its attachment updated with another host and deleted. It still wrote to the `available` volume. | Only the user of the overwritten record was stale. The host's other users ended only in a call with that host's connector. | They end with the stale user, in the same request. Each `terminate_connection` removes the stale users. |
| A failed attach detached another host, long after that host's temporary connection. | Each `remove_export` completed all pending detaches. | It completes one only if nothing else explains the call. |
| A repeated `os-terminate_connection` detached a running guest. | It looks like the first call of `os-force_detach`. | While the host's detach is pending, the call spares the record's user, and leaves it to `remove_export`. |

The rule is that a host is detached when its last record ends. `remove_export` names no record, but its request ID tells the callers apart:

| The request has | It is | Pending detaches that complete |
|---|---|---|
| Called `create_export` | A failed attach, or an upload | None |
| Stored a pending detach | `os-force_detach` | That one |
| Done neither | `os-detach` | All, unless another host's record has lost its user and so awaits this call |

A pending host that no longer has a record is detached by any later detach.

**Options that failed.**

| Option | Why not |
|---|---|
| An expiry time | The failed attach can follow at once, and `os-detach` can come late. |
| Clearing the pending detaches in `create_export` | An attach between `os-terminate_connection` and `os-detach` would leave the first host with access. |
| Reading the record from the caller's stack frame | It would be exact, but depends on Cinder's local variables, and would fail silently with another release. |

**Cost.** Two more queries for each detach. After a temporary connection on an attached host, `os-terminate_connection` alone no longer stops that host's writes; the following `os-detach` does.

**What remains.** A refresh during another attachment's reservation cannot be told from that attachment's connection, and Cinder deletes a reservation without calling the driver.
With several records, `os-detach` of one that has no connector, or whose host is pending too, still completes every pending detach. Cinder allows those calls only with a service token, so they have no test.

**Tests.** `check_update_after_refresh` and `check_calls_after_temporary_connection` in `test_cinder_races.py`.
