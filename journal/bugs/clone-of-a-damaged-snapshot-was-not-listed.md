# `loss list` omitted a new clone of a damaged snapshot

**Found by** an independent test of the operator's tools. The clone returned EIO, but `loss accept --all` missed it, so its flatten failed.

**Cause.** Repair reported a lost chunk only to the clones that existed then.

**Fix.** A new clone gets its parent's lost, accepted, unrepairable and suspect chunks as suspects, and is audited.

**Test:** `test_clone_of_a_damaged_snapshot_is_not_listed.py`.
