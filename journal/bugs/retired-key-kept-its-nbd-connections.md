# `key retire --force` kept the NBD connections of the old key

**Found by** independent model-run tests.

**Cause.** A gateway checked an open connection only against the credential IDs of its volume, which a forced retirement leaves.

**Fix.** A connection remembers the cluster key of its credential, as of the start of its handshake. The poll for revocations closes it once the gateway no longer has that key.

The key follows from the username. That alone let a holder of the old key sign a certificate for a username of the new one, since both authorities are trusted in a rotation. Such a certificate is now refused.

**Test.** `test_forced_retirement_closes_the_tls_connections_of_the_old_key_only`, with pre-shared keys and certificates.
