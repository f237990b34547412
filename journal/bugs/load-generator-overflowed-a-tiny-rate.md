# The load generator aborted at a tiny rate

**Found** in the run with 1,600 gateways: on one of 50 hosts, the `strew_load` that keeps the guests' idle connections open ended with `std::length_error`.

**Cause.** It runs with `--rate 1e-9`, split among its threads. An interval beyond 292 years overflowed the nanoseconds of `Duration`, so every arrival was overdue, and the queue grew until its allocation failed.

**Fix.** An interval is at most 10^8 s. **Test.** `WorkloadTest.FirstArrivalOfATinyRateIsInTheFuture`.
