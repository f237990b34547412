# Measuring one node, and checking its threads

## The benchmark

In a local cluster 14 nodes share the cores, and a rebuild at the real rate lasts a second. That cannot show what one machine sustains.
`make bench-node` gives one real node its own cores and plays everything else.

| Question | Choice | Rejected |
|---|---|---|
| Where do 66 GB of helper data come from? | 288 encoded chunks in the driver's memory. The node drops each rebuilt range and rebuilds it again. | New chunks: checksums cover the chunk's ID, so the driver would encode 3 GB/s, and the disks would need 24 GB. |
| How fast does each direction run? | Neither may start new work 128 MiB ahead of the other. | Independent loops: the cheaper direction could take the cores. |
| How many link schedulers do the peers have? | One, which measures a busy link as a real peer does. | One each: it would see 1% of a link's traffic. |
| How is an iteration timed? | The thread's CPU clock, once for each iteration, behind `--benchmark-iterations`. | The wall clock, which counts preemption and cannot separate the system call's work from its sleep. |

Dropping is extra work for the node, and a range of 24 chunks needs more fences for each byte than a real one. Both make the result worse.

The first runs were on a host with a load average of 30 to 55, and gave 0.06 to 0.61 GB/s with identical options. Other processes took up
to 3.2 of the node's 4 cores, which the report now prints. One figure was steady: 13,500 appends a second took 0.64 to 0.76 of the main
thread with the emulated devices.

## ThreadSanitizer

The simulator switches threads only at suspensions, so it cannot show a data race. `make test-threads` builds `strew` and the thread
tests with TSan. The first run reported nothing, so the check itself was tested: without the lock in `RepairContext::count_reads`, it
failed and named that race. TSan does not see what the kernel or the assembly of ISA-L and libipsec-mb does to a buffer.
