# A slow handoff failed TCP writes

**Found by** an independent test of clients. Two connections wrote through a forwarder while a pause of etcd delayed the handoff by 5 s. Writes then got ENOSPC, also with `--wait-without-limit`.

**Cause.** The old owner issued tokens throughout the handoff, and their [probes](abandoned-write-behind-unsent-data.md) used all 4 bytes of the magic number. At the new owner every write needed a further probe.

**Fix.** An owner issues no token while it drains or releases a volume. The forwarder asks again, as during a takeover.

**Cost.** A write in a handoff waits up to 50 ms longer, for the forwarder's next lookup.

**Test.** `test_delayed_handoff_fails_tcp_writes_that_wait_without_limit.py`.

**Connections at the old owner.** A test of this fix showed the same ENOSPC for two local connections, whose tokens were still issued. A local write that needs a probe now waits for the end of the handoff without a token, and is then routed again. Test: `test_delayed_handoff_fails_tcp_writes_at_the_old_owner.py`.
