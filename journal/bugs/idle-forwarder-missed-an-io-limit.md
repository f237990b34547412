# An idle forwarder missed a new I/O limit

**Found by** an independent test of clients. 5 s after `volume limit --iops 50`, 500 reads of an idle forwarded connection took 0.06 s.

**Cause.** A forwarder learned of limits only from the owner's replies. The refresh of idle routes copied only `waits_without_limit`.

**Fix.** That refresh also records that the volume has limits. It has no cost.

**Test.** `test_idle_forwarder_misses_a_new_io_limit.py`.

**A former owner.** A test of this fix showed that a connection that had been idle since its gateway's handoff missed both `--iops` and `--wait-without-limit`. Its route still used the limiter of the closed volume. The refresh now drops that volume. Test: `test_former_owner_keeps_outdated_limits.py`.

**Many idle routes.** The same test of the fix found that, with idle forwarded connections to 200 volumes, some miss a new limit 4 s later. A gateway thread refreshes at most 16 routes a second, to bound the leader's load. If a refresh of all would take over 2 s, its idle routes now count as limited, so their next request asks the owner for a reservation, whose reply has the limits. That costs the request one round trip, and needs no lookup of many volumes in one RPC, as was first assumed. Test: `test_many_idle_routes_delay_a_new_io_limit.py`.
