# One lost index chunk made a whole volume unreadable

**Found by** the project's own list of limits, and reproduced by an independent test of data loss. Beyond the fault bound, 5 lost fragments of the chunk with the segment
list made every address return EIO, although all data chunks were intact. After the acceptance, addresses that a resize added returned EIO too, at health `ok`.

**Cause.** The segment list and each directory were stored once, usually in one data fragment. A lost page stood for all addresses of its segment, and the last segment has no end.

**Fix.** Both are now stored as runs are, with a copy in each of the 8 data fragments, by one shared writer and reader. The base records the end of its last extent, and
all addresses from there on are zeros whatever is lost. Roots have version 3.

**Failed attempt.** To leave a unit test unchanged, the end applied only once a part had been read as lost. An independent test showed that reads beyond it then failed until the acceptance, and were not listed.
Its script passes now. The test that was derived from it passed without the correction too, and was removed, so no test covers this case.

**What remains.** A lost page still takes its up to 512 extents with it. A base of an earlier release gains the copies only when a merge rewrites the part.

**Cost.** A list or directory takes 8 times its blocks, which for one block is no more than its stripe took before. A stream of more than one block needs one more chunk.

**Tests:** `LossAcceptanceTest.SegmentListAndDirectorySurviveWithOneDataFragment`, `LossAcceptanceTest.AddressesBeyondALostBaseReadAsZeros`,
`test_lost_index_chunk_makes_intact_and_new_addresses_unreadable.py`.
