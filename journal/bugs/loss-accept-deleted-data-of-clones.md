# Accepting an image's loss deleted the intact data of its clones

**Found by** an independent test of the control plane. An image lost an index chunk of its snapshot. A clone had merged its own index by then, and read
all of its data. After `loss accept` of the image, the clone's reads failed.

**Cause.** A parent keeps what its snapshots refer to, and clones rely on that. After the acceptance the scan of the snapshot skipped the lost pages, so
the chunks that they listed looked dead, and GC and sweep deleted them. An incomplete scan was taken for a complete one.

**Fix.** The index remembers that a run or a part of its base was read as lost. A cloned snapshot with such a part retains every chunk of its volume that is older
than its newest index chunk. Meanwhile the volume publishes no sweep record, and compaction leaves those chunks alone. A lost run had the same mistake as a
lost page, and has the same fix.

**Not chosen.** Asking each clone for its references would free more, but a clone may be detached, and a second incomplete answer would delete again.

**Cost.** Such a volume's older garbage stays until the snapshot's clones are flattened or deleted.

**Tests:** `LossAcceptanceTest.CloneKeepsTheChunksThatOnlyTheLostIndexOfItsSnapshotLists`, `test_loss_accept_of_parent_deletes_intact_data_of_clones.py`.
