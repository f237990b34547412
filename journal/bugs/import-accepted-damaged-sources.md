# An import succeeded with content that was not the disk's

**Found by** independent model-run tests of 0.3.0.

**Symptom.** `volume import` exited with 0 for:

| Source | Volume |
|---|---|
| A qcow2 file cut before its L1 table, or a grown one without its last 1,000 bytes | All zeros |
| A qcow2 file cut in its last cluster, or whose external data file is cut | Zeros at the end |
| A tar archive, such as an OVA | The archive |
| A raw file that a running QEMU writes | A later write without an earlier one |
| `vm1.raw` that holds a guest's qcow2 image; `disk.qcow2` with a zeroed first sector | The other format's reading |

**Cause.** The import trusted QEMU to object. QEMU reads zeros beyond the end of a file, `qemu-img check` tolerates a table that ends less than a cluster
beyond it, every unknown format is raw, and a reader of a raw file shares the write permission.

**Options.** `qemu-img map` gives the host offsets of plain clusters, but none for compressed ones, and it reads a missing table as holes, which is the worst case.
`image-end-offset` of `qemu-img check` misses the grown image, whose lost table hides its own clusters, and the data file. Neither was built.

**Fix.** `image_source.cc` walks the L1 and L2 tables of each file of the chain, and requires every table and cluster to end within its file. It takes QEMU's
lock against writers, and compares the size and modification time after the copy, for writers that take no lock. Without `--format`, a signature of an archive,
a name that contradicts the content, and a raw file that ends within a sector are refused. The last rule also catches most cut raw downloads and unknown compressors.

**A regression** that a review found: the first version required the whole last sector of a compressed cluster, which only `qemu-img convert` writes, so it refused the images of backup jobs.
Accepting any byte of that sector would trust the decoder to fail on QEMU's padding of zeros. So that one cluster is inflated from the bytes that exist.

**What remains.** A raw file has no length field, so one that is cut exactly at a sector cannot be recognized.

**Tests.** `tests/system/test_image_files.py`, which cuts eight qcow2 layouts by one byte.

**Found afterwards** by an independent model-run test: these checks refused two intact images that 0.3.0 imports.

- A zstd qcow2 that ends within a sector, since only deflate clusters were checked by decompression. Now both kinds are. The layout `unpadded-zstd` failed before.
- An overlay whose raw backing file ends within a sector. Accepting it if the overlay has the same rounded size was rejected: a raw file that is cut within its last sector looks the same.
  So it is still refused. But the message advised importing the backing file alone, which omits the overlay's data. It now gives the command that pads the file, and a test follows it.
