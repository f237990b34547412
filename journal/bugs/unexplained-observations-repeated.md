# Unexplained observations, tried again

All runs used real processes on one shared host, at load averages of 30 to 140.

| Observation | Attempt | Result |
|---|---|---|
| [A rebuild did not reach `ok`](../design/bulk-threads.md#unexplained) | 20 disk failures in turn on 16 x 4 disks, of 6 to 9 MB each, at 200 requests per second | Not reproduced. The longest took 1.1 s. |
| [Tasks of empty ranges ran over 5 s](../design/scheduler.md#open) | 2 failures of 6.5 MB on 64 machines with 2.5 MB/s links | Not reproduced. Both took 0.9 s. |
| [Health stayed `degraded` with dropped packets](../design/slow-machines.md) | One of 16 machines dropped packets over 1,500 bytes | Reproduced: 20 s for incomplete writes, then for one range until the end at 50 s. By the code, repair tries a slow disk 12 times, a minute or more, before it replaces it. That was left as it is. With 20% loss, health was `ok` after 2 s. |
| [Healthy machines were marked slow](../design/control-plane-scale.md) | The logs of those three clusters | Not reproduced. VMs and overload were not tried. |
| [Stalls of 614 and 177 ms](../design/fault-testing.md#stalls) | `bench.stalls`, twice each without a fault, with a killed node and with a slow disk | The longest requests took 70, 137 and 117 ms, while the host delayed the benchmark's own thread by up to 30, 68 and 50 ms. That does not decide the bound of 100 ms. |
| [Urgent chunks were not clearly first](../measurements/churn.md) | The priority test | With df37df9, 224 of 226 less urgent chunks still waited. With the current code, 109 of 240 did in one run, and the next timed out. See below. |

## The test's reader of catalogs could stall

The timeout was in `disk_catalog.py`, before any fault. It read a checkpoint until a sector lacked its nonce. The [parity](damaged-catalog-sector.md) of an odd number of sectors has that nonce and an arbitrary length,
so the reader could read most of the disk, and began again whenever the superblock had changed. It now stops at the recorded length. A stalled sample would also explain the 109, but that run's series was not kept.
