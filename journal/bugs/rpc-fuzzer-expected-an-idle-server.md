# The RPC fuzzer failed now and then on a correct refusal

**Found by** repeating the short fuzzer runs of CI on empty corpora, in search of the cause of a CI failure whose output was not kept.

**Symptom.** `rpc_fuzzer -seed=1 -runs=10000` aborted in 1 of 66 runs, at its check that the server still serves a second client. A fixed seed does not fix the inputs:
six of the eight fuzzers reach different coverage in each run.

**Cause.** The test was wrong. Its handler runs for up to 63 ms, and its server has 32 KiB for requests. A large request of the first peer could still hold that memory
when the second client called, and the server then answered `kBusy`, as it should.

**Fix.** The second client repeats a call only if it got `kBusy` and started before the last handler's end. Any other error, and any refusal after that time, still fails, so a leak of the budget is found as before.
`make test` now repeats all failures at the end of its output.

**Wrong guesses.** clang-tidy and the longest simulations under ASan had not run on the failed commit, but both pass on it. The likelier cause of that failure is [a bug in compaction](refused-compaction-step-used-up-the-reserve.md).

**Test.** The two failing inputs abort the former target and pass with the new one.
