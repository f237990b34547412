# Erasure coding kernels and the fragment format

All figures are three runs on one core of a 32-core AMD EPYC VM that was busy with other work (load average about 40), with
ISA-L from Debian 12. Compare them only within a table.

## Decoding one block

A degraded 4 KiB read decodes one block, and the usual ISA-L recipe inverts an 8 x 8 matrix and expands its tables first.

| Option | CPU time per block |
|---|---|
| Invert and expand for each call | 2.84, 2.97, 3.77 us |
| Look up a precomputed solution | 0.59, 0.54, 0.48 us |

There are only 495 sets of 8 sources, so all are solved at first use, into an immutable table of about 1 MB. A cache of
recent solutions would be smaller, but it would be mutable state shared between threads, and reads choose their sources at
random, so it would miss. Two or three targets still expand their tables per call; only repair has several targets, and it
decodes 32 KiB per call.

## Encoding a chunk

Encoding copies 4 MiB into the stored form, computes 2 MiB of parity and checksums 6 MiB. The input was not in cache.

| Blocks of each fragment per step | CPU time per chunk, first series | Second series |
|---|---|---|
| 1 | 832, 898, 881 us | 797, 706, 700 us |
| 4 | 698, 632, 630 us | 620, 660, 655 us |
| 8 | 588, 580, 580 us | 568, 574, 632 us |
| 16 | 567, 575, 603 us | 626, 633, 643 us |
| 128 (three separate passes) | 579, 585, 580 us | 646, 617, 608 us |

The first version did one block at a time, on the guess that staying in the level 1 cache would win. It was the slowest,
probably because 20 interleaved streams of 4 KiB are too short for the prefetcher. Separate passes are as fast as tiles on
this CPU, whose 32 MiB level 3 cache holds a whole chunk. Tiles of 8 blocks were chosen because they do not depend on that.

The allocator matters more than any of this. With glibc's defaults a chunk took 5.6 to 6.1 ms of wall time, against 1.0 to
1.5 ms with its trim and mmap thresholds raised: the 12 buffers of 513 KiB were returned to the kernel and faulted in again
each time. The `strew` binary links mimalloc.

## Checksums beside each block

Each block is followed by its CRC32C, so the stored stride is 4,100 bytes. The alternative, a table of checksums in front
of the fragment, keeps blocks aligned, but a 4 KiB read then needs two disk reads or the table in RAM: 512 bytes per
fragment against a budget of 32. The price of the chosen form is that a 4 KiB read spans two sectors, and that a read of
n blocks is n pieces of one buffer. The odd stride costs coding nothing: the code is bytewise, so the kernel runs over the
checksum fields too, and they are overwritten afterwards.
