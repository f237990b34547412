# A reload dropped the writes that a client had sent before DISC

**Found by** a review of the reload, and reproduced by independent model-run tests. A sole client sent a write and `DISC`, and closed, while its gateway was reloaded. The write never took effect.

**Cause.** A closed client's write runs only if no other session has written since the client was last known to be connected. The successor had a new session, and the new attachment new tokens, so it had to assume that one had.

**Fix.** The reload's state has the session's ID and its checked token. A release stores the volume's latest writer and tokens in the root, and the next attach continues them.
That history has its epoch, because release 0.3.0 copies unknown fields from root to root, and because the catalog's root is stale after a crash.

**Rejected.** Passing the history in the reload's state: another gateway may attach the volume and write before the successor does.

**What remains.** The writes are still dropped if another connection has written, or if the release fails and the successor has to take the volume over.

**Test.** `KeptSessionTest`.
