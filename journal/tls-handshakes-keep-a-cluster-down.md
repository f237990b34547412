# TLS handshakes keep an overloaded cluster down (open)

**Found by** an independent test of takeovers. With TLS, 32 nodes and 64 gateway threads on 2 cores did not return from a power loss. Without TLS they took 6 s.

**Cause.** Handshakes that are dropped after 3 s and repeated saturate the cores: 58% of a profile was in libcrypto, on a host whose OpenSSL [prefers P-384](cipher.md).
Gateways without a lease are fenced, and start again.

**Attempts,** none of which was kept, since each still served 0 of 64 volumes:

- 30 s more for a handshake whose peer has proved that it knows the key. The earlier phase then timed out instead.
- With that, no urgent renewals while others are unanswered, and larger steps in the takeover's wait for the lease.

Not tried: a bound on the concurrent handshakes of a process.

**Test:** `test_power_loss_with_64_journals_never_ends.py`, which is expected to fail.
