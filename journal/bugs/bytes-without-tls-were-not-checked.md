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

Two checks also cover the memory of the gateway, with or without TLS. A node verifies a slice's own checksum before it stores it. The owner checksums a truncation when it advances it,
and nodes and the leader verify that first, so one witness still suffices in a takeover. A gateway whose own copy of a refused slice is damaged gives up its journal, because that batch could never be stored.
Older peers ignore the new fields.

**Options that failed.**

| Option | Why not |
|---|---|
| One CRC after the content | A flipped size makes the receiver wait for up to 192 MiB that never come, while keepalives keep the connection open. The header needs its own. |
| Closing the connection for any damage | Built first. A damaged forwarded write then had an unknown outcome, and ended the client's session. A request with an intact header is now refused, and repeated. |
| A checksumming socket, like the TLS one | It must hold a record until it is verified, which copies every large payload once more. |
| A longer header | Every tool that parses a capture would need the handshake's outcome. A frame of its own costs 12 bytes more. |

**Cost.** 20 bytes per frame. On one AMD EPYC core, CRC32C took 13 ns for a header, 96 ns for 4,200 bytes and 19 us for 1 MiB. A 4 KiB write is copied into 12 slices, and each is now
checksummed three more times, or once with TLS: about 5 us of processor time in all, by that arithmetic.

The table has the frame checksums alone, against 0.3.0: 12 nodes and one gateway on tmpfs, without TLS, on 4 cores of a host that others were loading, in three alternating runs.
Its noise is larger than the cost, so it shows only that there is no large one.

| Load | Processor time per request, before | After | Requests per second, before | After |
|---|---|---|---|---|
| 4 KiB writes, depth 1 | 701 to 956 us | 819 to 876 us | 1,903 to 2,559 | 1,922 to 2,198 |
| 4 KiB writes, depth 32 | 68 to 83 us | 72 to 83 us | 20,597 to 23,577 | 18,501 to 21,105 |
| 64 KiB writes, depth 8 | 679 to 747 us | 648 to 666 us | 2,797 to 3,180 | 3,112 to 3,237 |
| 1 MiB reads, depth 8 | 2,461 to 2,783 us | 2,388 to 2,719 us | 609 to 657 | 681 to 766 |

**What remains.** A connection to a process of 0.3.0 has no checksums. NBD without TLS has none either, because the protocol has no field for one.

**Tests.** `FrameChecksumTest` flips bits in the handshake and in all 11 types of frames. `BitFlipTest` damages 0.5% of all sends of a simulated cluster under the history check, with two takeovers.
It also damages a batch in the gateway's memory. `LaneTest` and `JournalTableTest` send damaged slices and truncations.
