# A block that the cipher computed wrongly was valid

**Found by** the review of [encryption at rest](../design/encryption-at-rest.md), which left it as an assumption. No faulty machine has shown it. With a bit flipped in libgcrypt's output,
the block was sealed with a valid checksum, or returned to the client.

**Cause.** All checksums are of the ciphertext, so nothing covered the step between it and the plaintext.

**Fix.** Each block is copied, transformed, transformed back with a second key schedule, and compared. A mismatch aborts the gateway, and another one takes over. The second schedule detects a
corrupt tweak key, which both directions would otherwise share. The copy keeps a guest that changes its buffer during a write from causing a mismatch.

**What remains.** A processor whose decryption exactly undoes the error of its encryption, for some inputs only, passes both this check and the known answer at the start. A keyed checksum of the plaintext would turn that
into EIO on another machine, but needs a new format of chunks and batches, finds the error only after the write is acknowledged, and cannot repair it. It was not built.

**Cost.** CPU seconds per GB of `BlockCipher` in one thread, with 4 KiB per call. Each figure is the best of 5 in one run, on a machine with three busy threads per core. The effect on a whole gateway was not measured.

| | In the cache | From memory |
|---|---|---|
| Encryption before | 0.10, 0.11 | 0.13, 0.12 |
| Encryption with the check | 0.24, 0.17 | 0.34, 0.25 |
| Decryption before | 0.11, 0.10 | 0.12, 0.12 |
| Decryption with the check | 0.24, 0.19 | 0.27, 0.22 |

**Test:** `CipherFaultDeathTest.WrongBlockIsNeitherStoredNorReturned`.
