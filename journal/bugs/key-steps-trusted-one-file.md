# Two key procedures locked the controllers out of etcd

**Found by** independent model-run tests of 0.3.0.

**`key add` on an outdated machine.** It read only the local file, and then advised copying it everywhere, which replaced the active key. It now requires that every controller that answers has exactly
that file's key. Waiting for all processes, as the other steps do, would block the rotation that is to exclude a stolen machine.

**The remedy for a lost data key.** The manual says to append the previous key. A controller issued its etcd client certificate from the oldest key, which is right within a rotation,
but here etcd trusted only the new one. The project's test used etcd without TLS.

| Option | Result |
|---|---|
| One chain that is valid under both keys | The authorities have `pathlen:0`, and their certificates are already deployed. |
| Try the other certificate after a refusal | With TLS 1.3 the refusal arrives after the request was sent, so a transaction's outcome would be unknown. |
| Choose by the member's own certificate | Chosen. A member trusts the key that issued its certificate, and the client verifies that before it sends anything. |

**Tests.** `test_rotation_does_not_start_from_an_outdated_key_file`, and `test_wrong_cluster_key_without_key_files_makes_data_unavailable_until_the_previous_key_returns`, now with TLS.
