# A chunk that was undecodable twice within a minute was lost at health `ok`

**Found by** reading the code, and confirmed in the simulator.

**Symptom.** A chunk was undecodable until a failed disk returned. Seconds later a scrub found 5 of its fragments corrupt. Health stayed `ok`, and `loss list` empty.

**Cause.** The controller ignored repeated reports of a chunk for a minute, because each retry of a held range repeats them. But a range that is not held has no retry.

**Fix.** The report of a task that waits for no disk is never ignored, unless the chunk's volume already lists it.

**Cost.** One more audit for each such task that finds undecodable garbage.

**Test.** `SpareMachineRedundancyTest.ChunkThatIsUndecodableAgainWithinAMinuteIsListed`.
