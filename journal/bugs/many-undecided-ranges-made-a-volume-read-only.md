# Many undecided ranges made a volume read-only

**Found by** an independent history checker: after 28,000 scattered writes and a takeover, no block could be written, and `loss list` was empty.

**Cause.** A root could list 8,192 ranges, and only the adoption reported them.

**Fix.** The limit is now 384 KiB of encoded ranges. A full journal has at most 65,536 writes, at 5 bytes each, and a slice holds 1 MiB. The
recoverer reports the ranges as soon as it has loaded the volume. Merging ranges was rejected: the resolver would then replace blocks that clients have read.

**Cost.** Each root of such a volume is larger until the decision. **Test:** the reproduction in `tests/system/defects`.
