# A key rotation removed the NVMe disks at the next reload

**Found by** independent model-run tests, with Linux 6.12.

**Symptom.** After a rotation by the manual, each reload of a gateway deleted that path, until the host had no disk. Replacing the two secrets of a mutual authentication 10 s apart deleted the path at once.

**Cause.** Linux reconnects with the secret of its controller, which only sysfs replaces, and deletes a controller that is rejected. `key retire` counted a secret as replaced when an attach had returned it.
Linux also authenticates after each write to sysfs, and the gateway closed the queue when the host rejected its response.

**Fix.** Each controller remembers the key of its admin queue's last authentication. The leader asks every thread of each NVMe gateway for the hosts with another key, and `retire` refuses while there is one or a gateway
does not answer. The manual has the step for sysfs. A queue whose host has proved its own secret stays open when that host rejects the gateway, and the host counts as outdated.

**Options that failed.** Accepting the retired key from known hosts would keep a stolen key valid. A secret that does not derive from the cluster key would have to be stored, and would not be replaced by a rotation.

**Cost.** One call for each gateway thread in `key status` between `activate` and `retire`. The check needs cluster version 2. It does not see a host that has no open path at that time.

**Tests.** `test_key_is_retired_once_a_connected_nvme_host_has_replaced_both_secrets` and `test_nvme_secrets_of_both_keys_work_until_the_old_key_is_retired`.
