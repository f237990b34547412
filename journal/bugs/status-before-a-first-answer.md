# Status counted what it had not verified

**Found by** seeds 20372 and 568408 of the simulator, after new messages had given every seed another trace. Both rules predate 0.3.0.

**Seed 20372.** A node died while the leader could not write to etcd, so its silence was never recorded. The next leader waits 3 s before it marks a machine silent, and tolerated
4 failures meanwhile. It listed the count under `unknown_fields`, but a released script reads only the number. The bound now subtracts each machine that has neither answered in this term nor
been marked silent. Heartbeats alone were rejected as the evidence, because a machine that answers only relayed probes would then be subtracted without end.

**Seed 568408.** A batch had 11 slices at 49.56 s, on a gateway with a slow link. Its marker took until 50.64 s, and only acknowledged batches were reported, 250 ms after
their acknowledgement. With heartbeats up to 1 s apart, health stayed `ok` until 51.61 s. A takeover would have kept that batch throughout.

The first fix also reported unacknowledged batches, from 250 ms after their quorum. The seed still failed: the acknowledgement restarted the 250 ms, and the one heartbeat of that second
fell into the gap. Both states now count from the quorum.

**Tests.** The two seeds. Neither case has a scripted test, so the next change of a message loses them.
