# The baseline

The baseline is the first whole version: commit `46b77334fbf089df95ec2e5fe5c148ee7b0e4a18`. It has Reed-Solomon
only, one thread per gateway, and each volume's whole index in memory. It is for measuring, not for use: most bugs in
[bugs.md](../bugs/bugs.md) were fixed after it.

To measure it, build that commit and pass its binary to today's benchmarks:

```
/usr/bin/python3 -m bench.rebuild --strew BASELINE/build/bin/strew --profile small --no-tls
```

## Client path

16 nodes, 4 gateways and the client on 14 cores of an otherwise idle 32-core AMD EPYC VM, with tmpfs disks. Three runs of
1.3 s, after only half a pass of aging, so GC was not in steady state.

| Workload | Runs |
|---|---|
| 4 KiB random writes, IOPS | 71,000, 48,000, 73,000 |
| 4 KiB Zipf 1.1, 70% writes, IOPS | 80,000, 95,000, 143,000 |
| 4 KiB random reads, IOPS | 147,000, 138,000, 140,000 |
| 4 KiB write at depth 1, mean ms | 0.51, 0.65, 0.51 |
| 4 KiB read at depth 1, mean ms | 0.30, 0.26, 0.28 |
| 1 MiB sequential writes, MB/s | 1,480, 1,580, 1,470 |
| 1 MiB sequential reads, MB/s | 3,100, 3,070, 2,900 |

## Rebuild

The command above: 24 machines x 4 disks at 1/10 bandwidth, an even fill, one run with two failures. The host was busy with
a build and tests (load average 53), which inflates the latencies. There was no client error, wrong read or damaged chunk.

| Lost | Transfer | Times the roofline | Projected | Disks that took part | Busiest disk / fair share | Client p99, read / write |
|---|---|---|---|---|---|---|
| 98 MiB | 0.87 s | 2.26 | 812 s | 95 of 95 | 1.45 | 33 / 45 ms |
| 102 MiB | 1.02 s | 2.53 | 910 s | 94 of 94 | 1.38 | 53 / 64 ms |

With so few bytes lost, fixed costs dominate the projection. A comparison should run both versions alternately on an idle host.
