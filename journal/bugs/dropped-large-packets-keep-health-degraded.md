# A machine that drops large packets keeps health degraded

**Found by** the [runs with slow machines](../design/slow-machines.md#separate-machines). It is open.

**Symptom.** On 16 local machines under load, the machine was called slow after 4 s, and the journal was complete after 18 s. In one run a range still lacked a fragment after 75 s.
In another, health was `ok` after 23 s, and `degraded` again from 96 to 106 s, because the machine held a copy of the control state.

**Cause.** Status is right, but the redundancy returns late. Repair replaces a slow disk only after failed tasks that take a minute or more.
A holder is replaced only once its appends have failed for 10 s, and small ones still pass.

**Fix.** None was built. Replacing both at the first mark would move data whenever a mark is brief or false.

**Test.** `test_dropped_large_packets_keep_health_degraded.py`, which is long and expected to fail.
