# An emulated test guest locked up

**Found by** CI: `test_guest_continues_when_its_migration_is_cancelled_without_a_gateway` reached its timeout of 900 s.

**Symptom.** The guest reported a soft lockup. All 36 traces had the same instruction pointer, a NOP in `getrandom`,
where the kernel patches a static key once its random number generator is ready.

**Cause.** The emulator, not Strew. With a thread per CPU, QEMU 7.2 can loop on an instruction that another CPU has patched, presumably
in a stale translation of the temporary breakpoint. Guests without a disk that toggled a static key for 55 s
stopped in 6 of 8 runs, and in 0 of 8 with one thread.

**Fix.** The tests start QEMU with `tcg,thread=single`.

**Cost.** A vhost-user guest keeps its two CPUs and queues, but the CPUs alternate on one host thread.

**Wrong guess.** Recent changes of the vhost-user holder.

**Test.** `vhost/test_emulated_guest_locks_up_in_patched_code.py` (`long`) failed 2 of 2 runs before the fix and passed 2 of 2 with it.
