# Two errors of small writes to lost blocks

**Found by** independent model-run tests.

| Symptom | Cause | Fix | Test in `LossTest` |
|---|---|---|---|
| The lost last block of a volume whose size is no multiple of 4 KiB could be neither written nor trimmed, so no restoration succeeded. | Every write of less than a block reads the block first. | If that read finds a loss and the write covers the block up to the volume's end, the rest is zeros. | `LostLastBlockOfAnUnalignedVolumeCanBeOverwritten` |
| A small write to an address of a lost index page got ENOSPC, which pauses a guest. Without a time limit, a read never returned. | Only the error of a data chunk became final once its loss was reported. | So does that of a page, for the addresses that the owner has reported. | `PartialWriteToALostIndexPageFailsWithDataLoss` |

The owner may learn of a resize late, so it does not skip the read for every write up to the volume's end: that could erase what a client has written beyond the former end.
It learns of a loss only with a record that is newer than the lost writes.
