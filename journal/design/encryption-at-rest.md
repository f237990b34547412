# Encryption at rest, and payloads that skip the TLS cipher

## The problem

Disks held plaintext, so a dead disk left the cluster with client data on it. And a repair encrypted and decrypted every byte that it read, into and out of
a second buffer. Encrypting once, at the gateway, can remove both. The bytes on the wire still need authentication, or a repair would store what an attacker sends.

All figures are CPU seconds per GB on a 32-vCPU Zen 5 VM with a load average of 40 to 90. Ratios and profile shares mean more than values.

## Two constructions

| | AEAD | XTS and GMAC |
|---|---|---|
| At rest | AES-GCM per block, under a subkey from a stored salt | AES-XTS, with the CRCs over the ciphertext |
| On the wire | Nothing. The target checks the writer's tags of what it has decoded, which is 1/2.75 of the bytes. | A GMAC of each piece, at both ends |
| Nodes | Need the data key, and cannot repair without it | Need no key |
| Writes | Stay encrypted twice | Are authenticated only, like reads |
| A changed byte on the wire | Looks like a corrupt source, so the read is repeated in TLS | Closes the connection, as before |
| Nonces | Must not repeat, also in a restored VM | None at rest |
| A full fragment | 130 sectors, for the tag and the salt | 129, as before |
| A forged block on a disk | Is detected | Decrypts to random bytes |

`strew_repair_loop --threads 4 --protection P`, two runs each:

| P | tmpfs | `O_DIRECT` on ext4 |
|---|---|---|
| `encryption`: TLS, as before | 1.00, 1.07 | 1.00, 1.19 |
| **`gmac`** | 0.85, 0.90 | 0.89, 1.06 |
| `target-mac`: the bound of the AEAD | 0.82, 0.80 | 0.89, 0.68 |

The AEAD saves the two GMAC passes less its own, which the next table puts at 0.08 to 0.11 s/GB. That is a tenth of the bare loop, and a twentieth of a node.
For that it needs every row above but the last. **XTS and GMAC was chosen.**

The earlier bound of 96 s for the AEAD came from `sendfile` on tmpfs, which also skips the copy out of the file. A real disk has no such copy.

## The cipher

One thread, 4 KiB per call:

| | In the cache | From memory |
|---|---|---|
| AES-128-GCM, libipsec-mb | 0.102 | 0.156 |
| Its GMAC, 32 KiB per call | 0.049 | 0.064 |
| AES-128-XTS and AES-256-XTS, OpenSSL 3.0 | 0.170, 0.232 | 0.221, 0.260 |
| The same, **libgcrypt 1.10** | 0.117, **0.132** | 0.147, **0.166** |
| `memcpy`, which the cipher replaces in a write | 0.015 | 0.090 |

libipsec-mb has no XTS, and OpenSSL 3.0 has none with VAES. libgcrypt's needs only AVX2, and every process has loaded it already through libsystemd.
A kernel of our own with 512-bit VAES might halve the cost, and was not built: it would be the only cipher here that no library maintains.

**A wrong guess:** a GMAC was expected to cost a quarter of GCM. On Zen 5 the carry-less multiplication is the limit, so it costs half.

## In a node

`bench.single_node --cores 2 --unthrottled --connections 16 --iops 20` with 2 bulk threads on 4 shared cores. Totals could not separate the designs: on tmpfs they
gave 1.3 to 1.9 s/GB in 9 runs with a GMAC, and 1.4 to 2.3 in 6 with encryption. So these are shares of the node's perf samples, in percent, from two runs each:

| | Encrypted, tmpfs | **Authenticated**, tmpfs | Encrypted, `O_DIRECT` | **Authenticated**, `O_DIRECT` | The bare loop, tmpfs |
|---|---|---|---|---|---|
| Cipher and GMAC | 14, 15 | 7, 8 | 11, 11 | 5, 5 | 12 |
| Decode and CRC | 6, 7 | 7, 7 | 5, 5 | 5, 4 | 10 |
| Reads and writes of tmpfs | 24, 23 | 27, 27 | | | 44 |
| io_uring, with the disk operations and the sleeps | 3, 3 | 4, 3 | 38, 38 | 42, 43 | |
| TCP, with its copies | 25, 23 | 26, 25 | 16, 17 | 18, 17 | 27 |
| General code, with no symbol above 1 | 23, 24 | 24, 25 | 26, 26 | 27, 27 | 2 |

So skipping the cipher gains about 7% of a node on tmpfs, and 6% on files. It stays the default because it also takes the cipher off the gateway's large transfers.
The `O_DIRECT` totals show no gain: 2.8, 3.0, 3.3 and 1.7 s/GB against 2.8, 2.5, 2.8 and 3.1. They follow the rate of the shared disk, from 0.1 to 0.7 GB/s, so that comparison needs an idle machine.

- **Prefetching** took the GMAC of cold blocks from 0.07 to 0.13 s/GB to 0.06, and its share in the node from 9 or 11 to 7 or 8. The parts of a read can be 8 KiB, so it runs ahead into the next part.
- **Records of 528 KiB instead of 272** save two receives for each fragment. The count varied too much to show it.
- **Link pieces forced to 540 KiB** gained nothing. The windows were mostly of several MiB already.

**The target of half the cost is missed.** The node takes 1.75 times the bare loop (1.40 against 0.80 s/GB, in the quietest minutes). The cipher was only a seventh of it.
The gap is the work for each request and each chunk: 13 sends, 18 receives and 56 disk operations per MB, and code that the passes evict from the caches in between.

## Fewer disk operations: built and withdrawn

On files the disk operations are the largest part. A helper reads 1, 4 or 16 runs of a Clay chunk, 7 on average. With the layers stored in the order of the reflected Gray code, neighbors differ in one digit,
and the mean is 5.5, which is the minimum. `experiments/codes/gray_layer_order.patch` does that for a new format, and passed the codec tests and rebuilds on real processes. Its gain in processor time was estimated at 7%, and not measured.

It was withdrawn because it lengthened a tail. In `OverloadTest.SmallWritesDoNotWaitBehindLargeRequests/Disks`, the slowest small write beside large reads exceeded 20 ms in 51 of 148 seeds, against 27 of 135 without it.
Hedged reads are the likely path, but the mechanism was not found. The order is part of the stored format, so it would need another version.

## Details

- **A key's ID is its fingerprint,** and is in every stored block under the block's CRC. XTS cannot notice a wrong key, but a wrong key has another ID, so it is the same case as a missing one.
  The 8 spare bytes of a block within 129 sectors held it.
- **The integrity-only record shares the connection's key and sequence number.** A GMAC is GCM with nothing to encrypt, so order, replay and key updates needed no new rule.
- **Its tag precedes its content.** The content then ends where the destination buffer ends, and the kernel receives into that buffer. A trailing tag would need one more receive.
- **A takeover decides without the key.** Only the replay waits for it.
- **It gives up forward secrecy** for these payloads. `cluster.ciphertext_transport = "encrypted"` keeps the other design.

## What the review found

- The ID of a vhost-user write has a CRC of its plaintext in it, mixed with only 32 random bits, and is stored in batch headers and roots. The owner now adds a keyed hash.
  Keying it in the frontend was rejected: a guest repeats its pending writes after an upgrade, and the earlier release's tags would no longer have matched.
- The block's hash used to be taken from the caller's buffer, so it covered the copy. Now a faulty cipher is sealed as valid. Each process checks a known answer at its start.
  A keyed checksum of the plaintext would close the rest, for a second CRC pass and one more cipher call per block, and was not built.
- Fault tests found their sectors by searching disks for plaintext. They now decrypt the disk first, in Python, which also checks the documented format.
