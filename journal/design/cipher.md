# A fast cipher under TLS 1.3

## The problem

A rebuild in 128 s makes each machine send and receive 0.86 GB/s, with a budget of 1.8 CPU seconds per GB for everything. Release
0.1.0 took 9.7 with TLS and 4.7 without. Debian 12's OpenSSL 3.0 has no VAES code for AES-GCM. A byte was also copied twice on each
side, into and out of OpenSSL's record buffer, which was allocated and freed for each record. The test machine has no kernel TLS.

libipsec-mb runs AES-128-GCM at 15 GB/s from the cache. Each byte is encrypted and decrypted once, so the roofline is 0.13 s/GB.

## Options

| Option | Design | Lines |
|---|---|---|
| OpenSSL | Its own record layer and cipher | |
| Provider | libipsec-mb behind OpenSSL's provider interface. The copies stay. | 140, for TLS 1.3 only |
| Record layer | After the handshake, take the two traffic secrets and free the `SSL` object. Encrypt from the caller's pieces into one buffer for each 256 KiB, and decrypt into the caller's destination. | 490 |

`experiments/cipher` runs all three inside the same `TlsSocket`. A message is a 16-byte header and a payload, read as the RPC layer
reads it. The figures are the CPU time of both ends, which share a thread, so the payload is in the cache. Each is the median, with the
range, of five alternating runs. The host was a 32-core AMD EPYC VM at a load average of 55 to 90: ratios mean more than values.

| | No TLS | OpenSSL | Provider | Record layer |
|---|---|---|---|---|
| 515 KiB in memory, s/GB | 0.03 | 0.97 (0.76 to 1.15) | 0.41 (0.24 to 0.46) | **0.19** (0.13 to 0.23) |
| The same on 8 threads | 0.03 | 1.16 (0.99 to 1.23) | 0.47 (0.43 to 0.50) | **0.23** (0.23 to 0.25) |
| 515 KiB over loopback TCP, s/GB | 0.23 (0.19 to 0.24) | 1.43 (1.38 to 1.60) | 0.69 (0.66 to 0.77) | **0.46** (0.42 to 0.55) |
| 4 KiB in memory, us | 0.5 (0.5 to 0.7) | 6.9 (4.1 to 7.3) | 3.9 (3.2 to 4.2) | **1.8** (1.1 to 1.9) |
| 4 KiB over 1,600 TCP connections, us | 20 (15 to 20) | 27 (23 to 38) | 25 (21 to 32) | 18 (17 to 26) |
| Heap of both ends of such a connection, KiB | 15 | 63 | 64 | **31** |

Two earlier series gave 1.12 and 0.97, 0.41 and 0.38, and 0.23 and 0.21 in the first row. The fifth row is too noisy to rank neighbors:
another series gave 20, 25, 31 and 20.

By itself the cipher gains 0.56 s/GB and 3 us a message. Leaving OpenSSL's record layer gains another 0.22 s/GB and 2 us, and halves
the memory. The record layer was chosen: that second gain is an eighth of the whole budget, and what remains is near the roofline.

## What it costs

Strew now owns a parser of untrusted input and the use of nonces. The scope is one cipher suite, with no handshake message but KeyUpdate
and skipped tickets. Tests run it against OpenSSL in both roles, with random padding, segmentation and key updates, and alter every byte of a
record. 195,000 fuzzer inputs under ASan and UBSan found nothing. The sanitizers do not see the accesses of the cipher's assembly.

OpenSSL's record path stays for NBD and HTTPS clients with TLS 1.2 or ChaCha20, and for processors without AES-NI. No such processor was tested.

## Details

- **A record is decrypted only when it is complete,** from at most two input buffers. Its plaintext reaches the destination before the tag
  is checked, so a failure overwrites it. Only the rest of a record that overflows its destination is copied: 12 KiB after a frame header.
- **An idle receive has a small buffer.** Waiting with 273 KiB would save one receive for each burst, but 1,600 connections would hold
  430 MiB. The first rule added a whole record to the caller's size, and a connection took 49 KiB. Adding 1 KiB gave the 31 above.
- **The last step of a send may have 17 records.** With exactly 16, the header and checksums of a 515 KiB piece would need a third send.
- **Three input buffers are merged into two.** Otherwise a peer that sends single bytes would retain a large buffer with each.

## Wrong guesses

- libipsec-mb 1.3 clears a global error number in a call, and a record needs four calls. That looked like a contended cache line. Eight
  threads cost 1.03 to 1.24 times as much as one, and OpenSSL's 0.94 to 1.20, so nothing was done.
- The experiment seemed to hang at 1,600 connections, and exhausted ports were blamed first. It was in its handshakes, at an estimated
  7 ms each. The host's OpenSSL configuration prefers P-384, which does 920 key agreements a second against 20,800 for the default,
  X25519. Strew leaves the group to the system's configuration, so it must open its connections before a failure needs them.
