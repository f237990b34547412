# A rate-limited NVMe volume starved while request memory was scarce

**Found by** an independent test of the change that lets a request wait for its I/O limit before it takes memory. After 8 s, no command of the volume succeeded.

**Cause.** Such a command had not started, so it expired after 10 s instead of 27 s. It had already been charged, so each repeat waited longer.

**Fix.** A command that is being charged has the timeout of one that has started.

**Test.** Only the reproduction was run. It needs over 256 MiB of stalled requests and 50 s.
