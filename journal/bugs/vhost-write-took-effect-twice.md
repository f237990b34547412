# A forwarded vhost-user write took effect twice

**Found by** a review, and reproduced by an independent test of guests: with one write of A and one of B, another client read A, B, A.

**Cause.** A forwarded write kept the write timeout, and the device repeats every refused write. The owner can refuse a write that it has already
submitted to its journal.

**Fix.** A vhost-user write has no timeout on any route, so the owner never refuses it after the submission. The timeout was kept to detect a paused owner,
but the RPC connection already fails after 4 s without a keepalive. It has no cost.

## A lost reply

The write was still repeated if a gateway exited or the connection to the owner broke. Failing it would give the guest an I/O error at each restart. Failing it only after another client's write
would do so to guests that share a volume and never the same block. So each write now has a **tag**:

- Its ID is a hash of the request's sequence number and a nonce, which are in the used ring and so survive a crash and a migration, and of its address, size and checksum.
- Its slot stands for the QEMU process, the queue and the head. The next write in a slot replaces the tag, which bounds their number without a further message.
- The tag is in the write's journal record, and then in the volume's roots. Each part of a write that has its own record has its own tag.

A repeat skips the parts whose tag the owner has. A root holds only acknowledged tags, and replay adds none for a lost write, because a wrong skip would lose a write.
For the same reason a first attempt is never looked up. The two bytes after the used ring were rejected for the nonce, since a driver without `EVENT_IDX` may not have allocated them.

An undecided write that may yet be discarded gets a tentative tag, which the decision confirms or removes. Its repeat runs at once if it has whole blocks and none has been overwritten, and otherwise waits for the decision.
If another client has overwritten them all, no decision follows, and the repeat fails with an I/O error (`UndecidedRepeatTest`).

**Cost.** A CRC32C of each vhost-user write, 17 bytes in each slice, and 16 bytes in the root for each tag. The speed was not measured.

**Test.** `test_forwarded_vhost_write_takes_effect_twice.py` covers each kind of record across a handoff, a truncation and two takeovers. `test_history_of_vhost_and_nbd_clients.py` checks a history of both
frontends with timeouts and lost replies. `VirtqueueTest` crashes after every store.

## Several undecided writes

**Found by** reading the code, and reproduced in the simulator. A repeat ran at once although another client's later write of its blocks was undecided too.
And the decision of one journal removed the tentative tags of all, so an older journal's kept write was never confirmed.

**Fix.** Tentative tags belong to the epoch of their record. A takeover adds a second tag for each undecided write that no later one overlaps, and only that tag lets a repeat precede the decision.
The other repeats now wait for it.

**Test.** `UndecidedRepeatTest` and `UndecidedOverwriteTest`.

## Beyond the bounds of a tag

**Found by** an independent test of the tags. The write was repeated after 2,048 newer tags, as after 1,024 unaligned writes of another guest. By the code, it was also repeated once 458,752 requests
of its queue had overtaken it, because the queue then renumbers it, which changed its ID.

**Cause.** The owner took a missing tag as proof that no attempt had been applied.

**Rejected.** Keeping every tag has no bound, since a saved guest may repeat its write at any time. Failing every repeat once a tag has been dropped gives I/O errors at each later restart,
and so does a Bloom filter of the dropped tags once it is full. The time of the first attempt was first thought to have no room in the used ring.

**Fix.** A repeat is applied only with proof. Otherwise it is compared with the volume, and succeeds if it would change nothing, or fails with an I/O error.

- The owner numbers its tags, and knows the serial of the newest dropped one. Roots have both. The next serial divided by 128 is the volume's **tag generation**, which a forwarder learns from replies.
- The used ring has the generation at which its oldest pending request was taken: 12 bits in its flags, and 16 added to the ring index in each pending entry. That index had only guarded against a driver that does not zero its ring.
  If no tag of that generation or a later one has been dropped, a missing tag is proof. The generation wraps around after 2^35 tags, so a write that stays pending for that many can be misjudged.
- The sequence number is now only in the top 20 bits of an ID, and a flag in the ring tells that a request was renumbered. The proof is then that no tag has the other 44 bits.
- The owner keeps 16,384 tags in memory, so the reproduced case succeeds without an error. A root still has 2,048.

**Cost.** An I/O error for a write that was never applied, if a tag as new as it has been dropped. About 2 bytes in the root for each tag, and an estimated 1 MiB of memory for a volume with 16,384 tags. The speed was not measured.

**Test.** `test_write_takes_effect_once_after_writes_in_many_other_queue_entries`, `RepeatedWriteTest`, `AppliedWritesTest` and `VirtqueueTest`.
