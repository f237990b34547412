# A TLS 1.2 connection used one AES key without a limit

**Found by** a [reading of OpenSSL's manual](external-assumptions.md#openssl). A disk's connection can exceed the 2^24.5 full records that RFC 8446 allows under one AES-GCM key.

**Cause.** TLS 1.2 has no key update, renegotiation is off, and NBD requires that version.

**Fix.** Servers prefer ChaCha20-Poly1305 in TLS 1.2, which has no such limit. A connection of a client that offers only AES closes after 256 GiB in one direction.

**Cost.** That client has to reconnect. The speed of ChaCha20 was not measured. TLS 1.3 is unchanged.

**Test.** `InteroperabilityTest.Tls12EndsAtTheLimitOfAnAesKeyAndHasNoLimitWithChaCha20`, and `test_negotiation_follows_the_forced_tls_mode` for the preference.
