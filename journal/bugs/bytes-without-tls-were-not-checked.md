# One flipped bit without TLS discarded acknowledged writes

**Found by** independent model-run tests, with a proxy that flipped bits on connections without TLS.

**Symptom.**

- One bit of `truncation` in one request to one node, and a later takeover, turned 32 of 60 acknowledged blocks into zeros. No loss was listed.
- A write was acknowledged although all its slices were damaged. The scrub did not notice, and after a takeover the block gave EIO.
- A block that was damaged between two gateways was stored, or returned, as valid.

**Cause.** Only fragments were verified on arrival. All other messages relied on TLS, which `cluster.encryption = "never"` and loopback peers lack.
A node then computed its own checksums over the damaged slice, and a takeover believes the highest truncation of any one member.

**Fix.** Without TLS, a [checksum frame](../../docs/formats/rpc.md#checksums) precedes every frame. It is negotiated in the greeting, so it protects two upgraded peers before the finalization.
After that, nodes and gateways also end the connections to older peers that were open already.

**Options that failed.**

| Option | Why not |
|---|---|
| One CRC after the content | A flipped size makes the receiver wait for up to 192 MiB that never come, while keepalives keep the connection open. The header needs its own. |
| Closing the connection for any damage | Built first. A damaged forwarded write then had an unknown outcome, and ended the client's session. A request with an intact header is now refused, and repeated. |
| A checksumming socket, like the TLS one | It must hold a record until it is verified, which copies every large payload once more. |
| A longer header | Every tool that parses a capture would need the handshake's outcome. A frame of its own costs 12 bytes more. |

**Tests.** `FrameChecksumTest` flips bits in the handshake and in all 11 types of frames. `BitFlipTest` damages 0.5% of all sends of a simulated cluster under the history check, with two takeovers.
