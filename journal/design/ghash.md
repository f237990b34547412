# A GHASH kernel for processors without AVX-512

## Problem

Every byte of a repair is authenticated twice, by its sender and by its receiver. On the EPYC VM without AVX-512 that runs `full-rate`, this GMAC was the largest
item of the profile: 8% of all 32 cores, or 0.55 CPU seconds per GB read. On Zen 5 it was 0.16 s/GB.

libipsec-mb 1.3 uses VPCLMULQDQ only in its AVX-512 code. Zen 3, Alder Lake and Intel's efficiency-core servers have the instruction with 256 bits, and get code with 128 bits.

## Roofline

Zen 3 and Zen 5 start one carry-less multiplication every 2 cycles, whatever its width. Karatsuba's method needs 3 for each vector. With 256 bits that is 0.19 cycles per byte, or about 0.06 s/GB.

## Options

One thread of a busy Zen 5 VM, the best of 8 or 20 runs, in s/GB. The parts have 8,256 bytes, like the shortest runs of a Clay repair, or 128 KiB where there is no second figure.

| | In the cache | From memory |
|---|---|---|
| libipsec-mb, its AVX2 code | 0.27 | 0.21 |
| OpenSSL 3.0 | 0.20 | |
| libgcrypt 1.10 | 0.21 | |
| **`Ghash`, 256 bits** | 0.072 | 0.10 |
| libipsec-mb, its AVX-512 code | 0.046 | 0.070 |
| **`Ghash`, 512 bits** | 0.036 | 0.072 |

No library of Debian 12 has the 256-bit loop. So `Ghash` is the one piece of cryptography that the project computes itself, although [encryption at rest](encryption-at-rest.md) declined that for XTS.
The gain is larger here, and the risk smaller: the tag is the same, AES and the nonces stay where they were, and a wrong tag can only be refused by a peer that computes the right one.
A test compares it with libipsec-mb's GCM for every size up to 1,600 bytes and for the largest record, in random parts, across key updates.

The 512-bit loop gains little. It exists so that the machines that run the tests use the same template as those that need it. Processors without VPCLMULQDQ keep the library's GMAC.

A first stage with one multiplication per block, like CLHASH's, would be 3 times as fast again. It was not built, because a forgery would succeed with 2^-64 instead of 2^-112.

## Prefetching

A sender's payload is in no cache. Prefetching 3 KiB between calls of the kernel was replaced by one prefetch per line inside it, and one burst for the start of the next part. Three alternating runs, s/GB:

| Parts of | 129 KiB | 32 KiB | 8 KiB |
|---|---|---|---|
| Between the calls, 512 bits; 256 bits | 0.058; 0.103 | 0.065; 0.102 | 0.075; 0.114 |
| **In the kernel** | 0.052; 0.086 | 0.057; 0.093 | 0.077; 0.112 |
