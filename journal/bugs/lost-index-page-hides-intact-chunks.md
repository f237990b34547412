# A lost index page hides intact chunks: open

**Found by** the project's own list of limits. Beyond the fault bound, a page of the index base is lost as often as a data block is, and its up to 512 extents return EIO although most of their chunks are intact.

**Attempt.** The format already allows a copy of a stream's blocks in each data fragment, which directories use, and 0.3.0 reads any number of such chunks. So passing 0 instead of `directory_offset` to
`finish_stream` in `BaseBuilder::write_full_segments` lets every page survive the loss of any 7 fragments. One run each, on real processes:

| | One copy | 8 copies |
|---|---|---|
| Volumes of 48 that cannot read an intact chunk after 5 of 16 machines are destroyed | 7 | 0 |
| Index blocks written for 256 MiB with every second block trimmed, in 4 merges and 4 runs | 470 | 872 |

**Why it is not in the product.** Runs, which have their copies already, are most of those blocks. The pages themselves cost 8 times as much. Random writes to a large volume rewrite the whole base, which
[takes up to a fifth of the data's bytes](../design/index-segments.md), and half at 16 TiB. By calculation that becomes 1.6 and 4 times the data, for every such volume and all the time. Neither the benchmarks nor the tests of space were run with it.

**Left to try:** the copies only for bases below a size, where merges are a few percent of the writes. Or each block's address in its fragment, from which a tool could rebuild a page. That alone
cannot tell whether a later trim or a write to a lost chunk has replaced the block, so it could return old data.

**Test:** `test_intact_data_is_readable_after_the_loss_of_an_index_page`, which is expected to fail.
