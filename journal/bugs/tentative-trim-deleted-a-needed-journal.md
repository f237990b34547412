# A tentative trim deleted a needed journal

**Found by** an independent review of the paths that delete data, and reproduced with process crashes. A block with an acknowledged write gave EIO
for good, and status named a journal that no longer existed.

**Cause.** A recoverer applied an unacknowledged trim of an undecided block, and reported that the volume needed no former journal. The
controller deleted it. The recoverer died before the adoption, and the next one discarded the trim.

**Fix.** Before the adoption a report only adds journals. Afterwards it lists those of the acknowledged root too, and the resolver stores a
new root as soon as an entry ends. The second half closes the same mistake elsewhere: an acknowledged overwrite used to release the journal, although
`loss revert` can still give that write up. An entry whose journal is already deleted now makes its blocks lost, with a report, instead of polling for ever.

**Cost.** One root record for each entry that ends. **Tests:** `UndecidedHistoryTest`.
