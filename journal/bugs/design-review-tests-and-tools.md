# Design review of the tests, tools and manual

A model that had written none of this code read `bench/`, `scripts/`, `packaging/`, the build files,
`tests/{cluster,simulation,fuzz,model,independent,scripts}` and the manual before release 0.1. It looked for dependency cycles,
files with several jobs, repeated logic, dead code, checks that cannot fail, and everyday words in place of technical ones.
A search for repeated runs of six lines found one real pair. The other repetitions were shorter, and only reading found them.

## Checks that could not fail, or failed too little

| Finding | Change |
|---|---|
| The P1 monitor counted a chunk's machines, not its fragments. One fragment on two machines counted twice. | It matches fragment indexes to machines, as it does disks for a batch. 200 seeds still pass. |
| Most scripted simulation tests saw a P1 violation or a process exit only if they happened to call `wait_until`. | Their fixtures check at the end. All passed. |
| `bench.encryption` called a function whose signature had changed. mypy does not check the arguments of `functools.partial`, and no test ran it. | Fixed. `test_benchmarks.py` runs every Python benchmark but `rebalance` at a small size. |
| The test of a volume's deletion promised that the other volume stays intact, and never read it. | It reads it. |
| The test of `--help` had its own list of commands, which lacked 11. | It asks the binary, and also requires each command, option, setting and default in the manual. |
| A search of the logs passed if there was no log, and the soak read a missing counter as a flat 0. | Both now fail. |
| A planted bug that no longer applied was noticed only by `make planted-bugs`. | A quick test checks that each applies. |
| A cluster that outlived its killed driver kept its ports but not their lock, so every later test failed. | The reservation also probes the first port of each block. |

## Replaced checks

| Replacement | Verdict |
|---|---|
| The P1 monitor matches each disk to one of the machines that it has been in | As strict. The first version counted a disk twice if it wrote on two machines. The new one credits a machine only while or after the disk held the slice there, and a gateway cannot know of a move after a reply. The matching had no test, and now has. |
| The independent check's write timeout went from 10 s to the default 20 s | Weaker. The timeout was also the only bound on a write's latency, in every scenario, although both errors arose during gateway faults. A write must again take at most 10 s outside the faults that permit errors. Inside them, 20 s is those 10 s plus the 10 s that a takeover may take. The short run in CI has no such bound, because CI has no timing assertions. |
| P7's floor of one fragment includes its checksums | As strict: the counters include them too, so two fragments had measured as 2.002 shares. A test now accepts two fragments and rejects one block more. |
| P7 is checked at every size, against the eligible disks, with an exception where no assignment meets it | Stricter below 16 machines, where there was no check. Weaker from 16, where it is unconditional again. An empty listing of lost fragments made only the writers eligible, and now fails. |
| The churn tests run on links of half the bandwidth, with the default suspect timeout | Stricter. The bounds are unchanged. |
| A volume name with a slash must give "is invalid" instead of "contains '/'" | As strict. The message changed, and the command must still be refused. |

## Structure

| Finding | Change |
|---|---|
| Five copies of the benchmarks' options, temporary directory and signal handling; four of volume creation; three of the reference bandwidths | `benchmark_cluster.py`, `reference_cluster.py` |
| Two readers of CPU time and three of memory, in files with other jobs | `process_metrics.py` |
| Three versions of `assert_refused`, and copies of restarts, waits for a disk's state, log paths and the API's address | `support.py`, `inspection.py`, `LocalCluster` |
| Loops over the controllers, the search for the leader, and the cluster key, repeated in simulation tests | `SimulatedCluster`, `SessionFixture` |
| The index benchmark included a header of the tests, which depend on `bench/`. | The header is in `bench/index/`. |
| One make rule per benchmark, and none for four | One pattern rule, and `bench-index` |
| Two Debian packages and one branch of `strew_add_library` were unused. `many_volumes --output` was ignored. | Removed |
| Everyday words, such as expendable nodes, rotten disks, culprit and room | Renamed |

## The manual

Every command, option and default was compared with the binary, and the refusals of 11 limits were tried on a running cluster.

| Finding | Change |
|---|---|
| Limits were spread over several pages, and many were on none. | `docs/limits.md` |
| One page said that etcd needs no compaction options, and two set them. | Controllers compact it. The options are gone. |
| The API's largest body was 64 KiB on one page and 4 KiB on another. | 4 KiB |
| `testing.md` lacked five test files and had old seed counts. No page listed the benchmarks. | Corrected |
| The command-line page repeated the deployment. | It only lists the commands. |
| Nothing checked the links. | A test does, and found one missing heading at once. |

## Rejected

| Proposal | Why not |
|---|---|
| Merge the linearizability checkers of the simulator, the load generator, the cluster tests and the black-box checks | They judge the product and each other, so they share no code on purpose. Each has its own tests. |
| Let the load generator use the product's `Result`, buffers and build function | The same |
| Replace the index fuzzer's chunk store with `MemoryChunkStore` | Its stubs abort, which asserts that a lookup writes nothing. |
| Drop `failed_seeds.txt`, whose seeds mean other runs after any change | They cost under a minute, and the file says so. |
| Move the filler volume out of the simulator's `Workload` | It shares the clients' lifetime in the gateway's process, so a class of its own would repeat that plumbing. |
| Observe an idle simulated cluster for 12 s instead of 2 s, which is longer than repair's longest backoff | Put off. A loop that retries less often than every 2 s passes today. With 12 s, 300 seeds passed at about the same cost, which is too few to tell whether a harmless periodic failure would stop a run of 100,000. |
| Have `peer_table.py` size its volumes with `steady_state.get_volume_bytes`, and let `measure_load` return its report, which `aging.py` and `cloud_load.py` capture in a closure | Put off. The release's figures were being measured with these files, and the two sizes round differently. |
