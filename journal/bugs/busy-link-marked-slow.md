# The last busy link after an overload was marked slow

**Found by** `LargeReadsKeepTheirThroughput/Links`, once it checked for marks: 5 of 6 seeds had one, lasting 6 to 13 s.

**Cause.** A late probe is no evidence if its machine moves many bytes. The controller took that rate from the devices. But a node reads up to 30 MiB ahead of its link, so at the end of a backlog its
devices were idle for many seconds while its link was full.

**Fix.** A node reports the bytes of large payloads that its link has delivered. An earlier attempt to estimate them from the devices had failed.

**Cost.** One field in each heartbeat.

**What remains.** One seed of 9 still has a mark of 2 to 5 s. Taking the larger of a link's two rates instead of their sum changed nothing.
`test_healthy_machine_is_called_slow_after_a_backlog.py` runs that load on real processes. It is long and may fail, but has not yet shown a mark: none appeared in 25 backlogs, with five combinations of link rate, size and depth.
