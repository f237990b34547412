# Checking what is decoded

## The problem

The GFNI kernel took its coefficients out of the tables of `ec_init_tables`. ISA-L 2.31, built with GFNI, lays those out differently
under the same SONAME. Every decode was then wrong, and nothing noticed: block checksums were computed *after* decoding, so they
certified whatever the decoder produced. The library was only the trigger. Any fault of the processor or the memory in repair had
the same effect.

With ISA-L 2.31.1 built from source, a rebuild of 64 MiB on 0.1.0 left 1,408 of 16,384 blocks wrong. The same steps now leave none.

The kernel now takes coefficients, and tables exist only between two adjacent ISA-L calls. That also removed 1 MB of stored tables.
The rest of this entry is about the kind of fault.

## Options for the writer's checksums

A Clay repair reads a quarter of the rows, and a degraded read of a row may read no block of that row at all. So the checksums must
reach the decoder by another route than "the same row of the others".

| Option | Extra bytes per block | Extra reads | Verdict |
|---|---|---|---|
| A table of all 1,536 checksums after each fragment | 48, and a 130th sector | One per decode | A further disk operation and kind of request |
| Each block lists the checksums that any decode through it needs | 84 (12 of its row, 9 of partner rows) | None | 2% of all space and traffic |
| Checksums in the volume's index | 4, in memory and index pages | None | Nodes have no index, so repair stays unchecked |
| **Code the checksum with the data**, and repeat 4 parity digests in every block | 20 | None | Chosen |

128 blocks of 4,120 bytes still take 129 sectors, so a full fragment costs no more disk space than before, and 0.5% more network.
All three checksums derive from one CRC pass over the block.

Two details that the first sketch lacked:

- The parity of checksums is not the checksum of the parity, so a rebuilt *parity* fragment had no check. Parity is only rebuilt
  whole, so one digest per fragment is enough.
- CRC32C is affine over GF(2). The XOR of three blocks whose fragment indexes XOR to the target's would carry a valid CRC, and a
  broken table of ones is a plausible fault. One multiplication removes that.

## Format 1

| Option | Detects | Cost |
|---|---|---|
| Decode twice and compare | Transient faults | None in reads |
| Compute a source again from the result | Also a wrong decoder | Whole codewords, since a partial Clay read cannot be inverted |
| Compute a ninth fragment from the result | Also parity that a wrong *encoder* stored | 9 fragments |

A cluster that ran 0.1.0 on the newer library has wrong parity on its disks, so the third is needed. It falls back to the second with
8 readable fragments, but never after a failed check: dropping sources until the disagreement disappears would accept the wrong data.

## Journal batches

A slice's checksum covered only itself, so a takeover's decode had the same gap. The header, which every slice repeats, now has a
checksum of the data. A recoverer tries each choice of parity slices twice, and runs the self-test before it declares a loss.

## Address lists

GC needs the addresses of a chunk's blocks without a scan of the index. There were 8 spare bytes per block within the 129 sectors,
but a list there can only be read by reading the whole chunk, dead blocks included: 4 times the live bytes of a typical victim. A
coded tail per fragment needs 8 small reads and breaks Clay's quarter reads. So a list is ordinary payload or index data, and the
chunk format does not change again for it. [In the end](index-segments.md) a scan proved cheaper than any list. In the end [no lists were built](index-segments.md#address-lists).

## What the tests found

`coding_fault_test` intercepts the kernel at link time. With a bit flipped in an *input* buffer it left a range degraded for good. A
gateway had encoded a chunk meanwhile: one node refused the changed data fragment, the other 11 made a quorum, and their parity
described the changed bytes. The new check then rightly refused to rebuild that fragment. The first fix abandoned an attempt when
a node reported a fragment corrupt before the quorum, on the guess that this reply nearly always comes first. Once payloads were paced, the
test lost a chunk again. The writer now verifies the data fragments itself after it has computed the parity, which costs one more CRC pass.
