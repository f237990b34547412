# TLS handshakes kept an overloaded cluster down

**Found by** an independent test of takeovers. With TLS, 32 nodes and 64 gateway threads on 2 cores did not return from a power loss. Without TLS they took 6 s.

**Cause.** Handshakes that are dropped after 3 s and repeated saturate the cores: 58% of a profile was in libcrypto, on a host whose OpenSSL [prefers P-384](../design/cipher.md).
Gateways without a lease are fenced, and start again.

**Attempts,** none of which was kept, since each still served 0 of 64 volumes:

- 30 s more for a handshake whose peer has proved that it knows the key. The earlier phase then timed out instead.
- With that, no urgent renewals while others are unanswered, and larger steps in the takeover's wait for the lease.

**Fix.** A client thread runs 2 TLS handshakes at a time, and their 3 s start with the slot. So each one that starts also ends, and no processor time is wasted.
The slot is taken after the exchange of proofs, so dead and cut-off peers take none, and it is released after 1 s, in case the peer has stopped since.
A server gives a peer that has proved the key 30 s. The choice of the group stays with the host's OpenSSL configuration.

The ENOSPC errors when [40,000 volumes were first written at once](../design/control-plane-scale.md) also came from handshakes that timed out. That run needs 253 VMs, and was not repeated.

**Cost.** A thread opens about 2 encrypted connections per round trip.
**Tests:** `test_power_loss_with_64_journals_never_ends.py`, `TlsHandshakeWaitsForASlotBeyondTheHandshakeTimeout`.
