# The leader and the gateways at 1,000 machines

## Problem

1,000 machines have 12,000 disks, 4.8 million ranges, 8,000 gateways and 200,000 volumes. Several costs grew with the product of two of those.

| Cost | At 1,000 machines | Change |
|---|---|---|
| Each gateway sent a heartbeat and a poll of the view | 16,000 requests/s | The heartbeat carries the poll: 8,000. A gateway polls by itself if no heartbeat has brought a complete reply for 1.5 intervals. |
| Each busy volume was in a heartbeat three times a second: rates, traffic and usage | 600,000 entries/s | The interval grows with the gateways, so it is 60,000. A new connection, a failure, a wait of 0.5 s and a client flag are still sent at once. |
| The leader sent the disk table to each gateway | 5.3 GB, or 21 s at its rate for large replies | The map's relays pass it on. The leader sends it 32 times for each second in which gateways start. |
| Each node's pull copied every urgent sweep record as a message | 40% of the leader's thread after 40,000 attaches at 200 machines | Records stay encoded, and a page is their concatenation. |
| Sweep records beyond 4 GiB were dropped, lowest ID first | 69% of volumes never swept | See below. |
| Each gateway thread had a map with an index by version | About 95 bytes per range and thread | One map per process, without that index, and with 16-bit disk IDs where they fit: 50 bytes, or 240 MB. |
| Holders were planned after every commit, from all disks | 6% of the thread before any gateway had started | Only on a timer, unless a change of holders is in progress. |
| Each pass over the map checked the racks of every range, and each heartbeat those of three lanes | 4% of the thread for the lanes | Only after a change. |

The rates and sizes in the middle column are calculated, and the shares are from profiles.

## Sweep records

A node reads 4 MiB of records in 10 minutes, so it needs 23 days for the 13.7 GB of 1,000 full machines. The leader never has to hold more than nodes read before the
owners send again, which they now do every 2 hours also for an idle volume. So it keeps a window of consecutive volume IDs, and urgent records before routine ones.

| Option | Verdict |
|---|---|
| Drop the oldest record | After a change of leader all gateways send in the same order at the same time, so the same volumes would be last, and kept, every time. |
| A window that advances in order | A node outside the window jumps to its start, and reads 200 MB in 8 hours. It would meet the same starts in every cycle. |
| **A window from a random ID, every 8 hours** | Chosen. Each volume is met every 23 days on average, though without a bound. |
| Records in chunks that the catalog names | It would free 4 GiB of the leader, but nodes would need the chunk reader and the data key, and each record a commit. Not built. |

## Measurements

All are single runs on 4 cores of a host with a load average of 50 to 100, so they show little more than directions. The changes were not measured one by one.

| 200 machines, stand-ins with TLS | Before | After |
|---|---|---|
| The leader's thread, steady, in cores | 0.44, 0.41 | 0.37, 0.40, 0.41: no gain shown |
| The leader's peak memory after the first start | 581 MiB | 552, 372 MiB |
| A disk failure, until its last commit | 2.4 s | 4.3, 3.1 s |
| Disk table bytes of a first start: from the leader, from relays | 290 MB, 0 | 190 MB, 100 MB |
| A real idle gateway with that map | 285 MB | 220 MB |
| The same with 4 threads | 679 MB | 417 MB |

The last row of stand-ins is with a limit of 1 million direct entries, so that relays were used. The limit is now 4 million, which 200 machines stay below.
At 200 machines the interval of volume reports is only 2 s. The rest of a gateway's memory is mostly the heap that its threads touch in advance.

On an idle 32-core VM, `--machines 200 --phases steady-state stopped-leader power-loss --repeats 1 --seconds 5` ran alternately without and with them. One run with them ended by a race in the benchmark.

| | Without (1d540ab0) | With |
|---|---|---|
| The leader's thread, steady | 0.63, 0.49, 0.67 | 0.54, 0.47 |
| Change of leader, s | 4.0, 3.2, 4.0 | 3.8, 3.9 |
| Power loss, s | 22.1, 19.2, 23.1 | 19.8, 22.6 |

So the power losses below that did not end need starved processors.

## Open

- **No run at 1,000 machines has completed.** On those 4 cores the first map was stored after 70 s, and the stand-ins then starved. `bench.stand_in_host` exists for that run.
- One power loss at 200 machines with relayed disks did not end. The cores were so busy that reading 58 MB of state took 13 s. Late stand-ins lost their journals, and a fenced stand-in opens
  no other. Gateways fetched the table twice, because nodes were still registering. A second run, without relays, failed in the same way. No run without these changes was made under that load, so the cause is not known.
- With TLS, 500 machines did not start there either: handshakes timed out and were repeated. That host's OpenSSL configuration prefers P-384, at 20 times the cost of X25519,
  and a power loss needs 9,000 handshakes at each controller.
- The remaining profile is flat: a third is the kernel's, and 15% is cache misses in the allocator. With 8,000 gateway heartbeats and 2,000 of nodes each second, half a thread allows 50 us for each.
- The threads of a gateway still have a disk table each, of about 3 MB.
