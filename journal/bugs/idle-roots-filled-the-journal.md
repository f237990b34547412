# The roots of idle volumes filled the journal

**Found by** independent model-run tests, without a fault. With disks of 64 MiB, 1,560 written clones stopped all writes of their gateway at 23% usage, and a takeover spread that. So did about 20 volumes whose roots had the tags of forwarded writes.

**Cause.** A volume's last root stayed in the journal until a handoff, and counts 8 times, because every slice has a copy. The truncator could only append it again. The budget allowed 4 KiB per volume, and never more than the configured limit.

**Fix.**

- `RootOffloader` copies a root that needs no other record to the catalog, in a new kind of move that keeps the owner and the epoch. The volume is then as after an attach, and needs no batch. It does so for idle volumes, and for all while roots
  take a sixteenth of the journal. The truncator never waits for it.
- The copy is the journal's record unchanged, with its tags and its client flag, so a takeover loads the same state from either. The catalog keeps the epoch and the batch, and ignores a late offload.
- The budget for carry-forwards counts the root, so that a few index changes beside a large root get a checkpoint.
- The limit is at least four times the length of the roots that remain. That covers a control outage, cluster version 1, and roots that appear faster than they are offloaded.

**Not chosen.**

| Option | Why not |
|---|---|
| Release idle volumes | A volume with an idle client must keep serving in a control outage, and a detached one needs a controller. |
| Only raise the limit | The roots would be rewritten for ever, and each takeover would append them again. |
| Drop the tags of forwarded writes | It helps one trigger only, and a tag that is dropped too early fails a repeated write. |

**Cost.** An offload rewrites the volume's record in the control state, with up to 36 KiB of tags, as a release does. A gateway thread offloads at most 16 idle roots per poll interval, or 256 KiB when it is urgent. It needs cluster version 2.
A forced recovery that loses an offload loses that root, as it would lose a release. An owner that is still running finds that in its next listing, and appends the root again.

**Tests.** `RootOffloadTest`. The random simulations must reach `checkpoint.root_offloaded`. The spin model of handoffs has no offload.
