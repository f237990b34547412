# A revoked token worked on a restored etcd, and after a forced recovery

**Found by** independent model-run tests.

| Symptom | Cause | Fix |
|---|---|---|
| Until the nodes started, it read status, tenants and metrics from a restored etcd | Diagnostic queries skip the verification of the state, and the token was looked up in that state. | `authorize_request` refuses every named token until the state is verified. The tokens of the cluster key still diagnose. |
| After `recover --force`, it deleted a volume | Only the missing holders had the revocation. | A forced recovery without a read quorum revokes all tokens. It writes one key, on which the next leader acts, so its transaction does not grow. |
| The leader likewise forgot a revoked gateway key | The same | Processes already store revocations, and now send them with their request for the data key. They are signed with the cluster key, or one hypervisor could revoke the others. |

Merging the logs of holders that return was rejected: they may never return, and the token would work until then.

**Cost.** After a forced recovery, Cinder and monitoring need new tokens. Named tokens get no status while a new leader lacks its holders.

**Not fixed.** A forced recovery can still bring back revoked credentials and attachments of volumes, and replaced NVMe secrets. Revoking all of them would disconnect every guest with TLS or NVMe until it is restarted.
`test_forced_recovery_revives_no_attachment` is expected to fail.
A gateway key stays valid if no node that stored its revocation returns.

**Tests.** `CommandTest.NamedTokenIsRefusedUntilTheHoldersHaveConfirmedTheState`, `DataKeyTest.LostRevocationIsRestoredOnlyByAHolderOfTheClusterKey`, `test_forced_recovery_revives_no_token_and_no_gateway_key`.
