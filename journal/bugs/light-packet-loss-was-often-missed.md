# Light packet loss was often missed

**Found by** `SlowMachineTest/LightLoss`, which failed after an unrelated change. With other simulator seeds it failed in 20 of 60 runs: a link with 4% loss was not named within 9 s.

**Cause.** The longer probes that show a loss began only after one very late short probe, and ended when that reporter's next probe was fast. At two probes per second, that often took too long.

**Fix.** Every probe of a machine that is not repairing adds 12 empty requests, and that of a suspect 64 instead of 32. With 2 and 32, 14 of 60 runs still failed. Now none of 60 does.

**Cost.** 24 more empty requests per second and node. **Test:** the same, unchanged.
