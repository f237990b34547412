# The list of volumes exceeded an RPC frame

**Found by** an independent test of the API and access control.

**Symptom.** `volume list` and `/metrics/volumes` failed at 200,000 volumes.

**Cause.** The leader returned the whole list in one message, which is limited to 128 MiB.

**Fix.** The leader returns 5,000 volumes and the remaining IDs, and the HTTP server joins the pages. Metrics are formatted 1,000
volumes at a time.

**Cost.** A list is not of one instant, and the server still holds the whole response in memory.

**Rejected and remaining.** It was not run with 1,000,000 volumes. The test with 200,000 passes, in 495 s on a busy machine.

**Tests.** `control/test_volume_list_fails_below_volume_limit.py` (long), `CommandTest.VolumeListIsJoinedFromPages`,
`VolumeMetricsTest`.
