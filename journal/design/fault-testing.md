# Faults on real processes

## Partitions on loopback

All processes of a local cluster share 127.0.0.1, so a packet does not say who sent it. The options were compared on paper.

| Option | Outcome |
|---|---|
| nftables in a private network namespace | It must match a user, group or cgroup per process, which needs root. |
| A namespace and a veth pair per process | Needs no root, but a second launcher with other addresses than `strew local`. |
| A proxy on every port | It cannot tell who connected without reading `/proc`, and would carry all data through Python. |
| **A socket decorator on the connecting side** | Chosen. That side knows both ports, so it can hold either direction. It needs no root, and users get `strew local partition`. |

The decorator holds bytes and does not drop packets, so TCP's own backoff is not exercised. One blocked direction leaves
the other flowing, where real TCP would soon stall for lack of acknowledgements. etcd cannot be partitioned this way.

## The history checker

`strew_load` checks online and keeps no record. The random run therefore also saves the requests of four clients on
contended blocks. Written values are unique, so intervals decide linearizability without a search.

The first version gave a failed write the end time of the next acknowledged write, and relied on the interval test. Its
own test showed that this accepts the very case that it was meant for: the failed write could be ordered just after the
acknowledged one. That rule is now checked directly.

## Results

Ten long seeds ran 64 cycles of 16 faults, with 925,000 recorded requests, and found no violation. The scripted tests found no
lost or stale block either. They led to the two bugs about full clusters in [bugs.md](../bugs/bugs.md).

Two checks of the tests were wrong:

- An open-loop client on a full cluster overflowed its own queue while its writes waited 20 s, and reported those
  requests as errors. The test now uses a closed loop, and still allows only ENOSPC.
- `is_full` was expected after a restart, which may free the journal's space. It is now expected while a write is being refused.

## Stalls

The host was shared, and a stall of the host looks like a stall of the product. The benchmark therefore has a case without
a fault, and reports how late its own thread wakes up. The bound itself is tested in simulated time, where it is exact.

The runs that performance-0.1.0.md does not list:

| Setup | Load average | Longest request |
|---|---|---|
| 12 x 1, unthrottled, 6 s faults, one run each | 30 to 41 | No fault 27 ms; node killed 14, paused 17; leader killed 68, paused 21; disk hung 35, slow **614** |
| The same with 8 s faults, three runs each | 11 to 18 | Disk slow 20, 7, 14 ms; hung 8, 26, 9 |
| The default, one run each | 39 to 62 | No fault 32 ms; node killed **177**, paused 47; leader killed 14, paused 46; disk hung 28, slow 29 |
| The default, a node killed six times | 40 to 74 | 15, 31, 16, 22, 35, 19 ms |
| 24 x 4, 4,000 requests per second | 83 to 90 | No fault 63 ms; node killed 32, paused 51; disk hung 46 |

The 614 ms and 177 ms are not explained. Reads and writes stalled alike, and neither recurred in the runs that followed.
The first was taken before the wake-up delay was measured. During the second that delay was only 10 ms.
[stalls.md](../measurements/stalls.md) has a cause that was found later.
On an otherwise idle host with 32 cores, neither recurred: the longest request was 62 ms in 12 kills of a node, and 23 ms in 12 runs with a slow disk.
