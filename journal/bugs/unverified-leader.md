# An unverified leader denied and invented volumes

**Found by** independent tests of the API and the control plane.

**Symptom.** On an erased etcd the API returned 404 and `[]` for existing volumes. A leader without 8 holders listed a volume that
etcd never had, whose ID was then used again.

**Cause.** The API was served from memory before the state was proved current.

**Fix.** Until then, changes and queries about volumes get 503. Status, recovery and the lists of machines, disks and gateways
still work on a formed cluster, because they show what the leader waits for.

**Cost.** A request to a new leader waits for the holders' answers.

**Tests.** `control/test_api_says_volumes_do_not_exist_after_etcd_loss.py`,
`control/test_unverified_leader_shows_uncommitted_changes.py`.

The first version made `/metrics` fail on an erased etcd, as an independent test showed. It now reports the status alone
(`control/test_metrics_fail_after_etcd_loss.py`).
