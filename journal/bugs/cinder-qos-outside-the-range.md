# A QoS per GB failed small Cinder volumes

**Found by** independent model-run tests.

**Symptom.** With `total_iops_sec_per_gb = 3`, a volume below 4 GiB ended in `error`.

**Cause.** The API refuses limits below 10 IOPS or 1 MiB/s, and the driver passed the product on.

**Fix.** The driver clamps each limit to the API's range. It also resolves the host names of portals, which os-brick compares with numeric addresses. That was found by reading os-brick, and has no test with it.

**Test.** `check_limits_outside_the_range` in `test_cinder_races.py`.
