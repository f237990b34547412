# `loss list` stopped at 256 ranges

**Found by** independent model-run tests. After the loss of chunks with scattered 4 KiB writes, an operator restored the listed ranges as the manual said. About 1,380 of 1,640 lost
blocks still returned EIO, at health `ok`. The lists of unavailable and undecided ranges had the same silent bound.

**Cause.** The ranges are part of the volume's record in etcd, which must stay small, and nothing else had them. A partial audit also kept only the first 256 ranges of the previous one.

**Fix.** The owner keeps the complete sets of its latest report, and returns them in pages of 1,024. The list names its `truncated_fields`, and `loss list --json` fetches those or fails.
The manual now has a block that restores the ranges. It runs before the acceptance and takes from the backup only blocks that still return EIO, so a repetition overwrites nothing newer.
Its first version skipped the readable blocks. But a gateway serves a lost index page from its cache, and the acceptance then marks those addresses as lost. So it writes them back.

| Option | Why not |
|---|---|
| Merge the nearest ranges until 256 remain | A restoration would replace intact blocks with the backup's older content. |
| Store all ranges in the catalog | 2,048 chunks can have 2 million ranges, and the record is sent with each lookup of the volume. |

**Cost.** The owner holds about 20 bytes per range. A list of more than 256 ranges needs a gateway that has audited the volume.
If an owner's first audit is partial, it cannot keep the proven ranges of its predecessor beyond the first 256. It lists those that it can no longer prove as unavailable.

**A gap** that a review found: a new owner whose audit was partial, because disks were silent, knew only the record's 256 ranges, and ended the list there. It now refuses the page while its ranges are fewer bytes than the record's `lost_bytes`.

**Tests:** `ManyRangesTest`, `test_manual_restores_thousands_of_lost_ranges.py`.

**A later find** of an independent model-run test: the command returned at the first volume whose ranges could not be listed, so all later volumes kept only 256, although their gateways answered.
It now tries every list, and then fails with the first error. `test_loss_list_continues_after_a_failed_volume.py` shows it with a mock controller.
