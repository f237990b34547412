# A recreated tenant got its predecessor's NVMe secrets, and no secret could be revoked

**Found by** independent model-run tests.

**Symptom.** The secrets of a deleted tenant read the volume that the next tenant of that name attached to the same host NQN. The only remedy for a leaked secret was a new NQN.

**Cause.** A secret derived from the cluster key, the host NQN and the tenant's name. All three outlive a tenant.

**Fix.** A tenant draws a random ID at its creation, and `volume attach --new-secret` draws one for a single host. The leader appends the ID to the attachment's `secret_tenant`,
which gateways only hash. So gateways need no change, and attachments and tenants from before keep their secrets. Both need cluster version 2, because an earlier leader would give the host's next volume other secrets.

| Option | Why not |
|---|---|
| New secrets at each attachment | A host's configuration has one secret for all volumes. |
| Replacing the secrets of live attachments | A gateway cannot tell the host's connections from a thief's, so all must end. A detach does that already, and is confirmed. `--new-secret` is therefore refused while the host has an attachment. |

**Cost.** The IDs of one tenant are one record of at most 64 KiB, which is about 700 hosts with replaced secrets. A replacement scans the tenant's volumes.

**Tests.** `test_recreated_tenant_gets_new_nvme_secrets`, `test_new_secret_replaces_that_of_one_host_also_under_a_new_leader`.
