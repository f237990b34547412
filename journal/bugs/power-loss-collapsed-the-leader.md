# A power loss collapsed the leader

**Found by** [two runs of 1,000 stand-in machines on VMs](../design/thousand-machines.md#the-second-run): leaders resigned, journals opened at 25 to 130 a second, and after 3 minutes 2% of the guests were served.

## Two wrong guesses

- **"60,000 lookups a second starve the node heartbeats."** The counter counts attempts. A gateway has one lookup in flight at that size, so most never left it. Lookups were 1% of the leader's thread.
- **"Opening a journal costs 8 to 40 ms."** It costs 0.4 to 0.5 ms on a loaded host. The control versions in the logs show the real limit: **5 or 6 commits a second**, of at most 126 keys each.

## Causes

A commit takes at least one iteration of the event loop, and every reply waits for all that was staged before it. So a long iteration or a long queue makes all calls time out, and their retries lengthen both.

The reproduction had 500 machines on 8 cores of a host with a load average of 70 to 110, which left the leader's thread 0.4 to 0.7 of a core. Shares are of that thread, from `perf`.

| Cause | Evidence | Change |
|---|---|---|
| Registrations bypassed admission, and each stages 37 keys. | 300 transactions at 1,000 machines, or 60 s at that rate | 16 slots. While nodes wait for one, the failure detector pauses. |
| Each adopted volume has chunks to check, and a batch of 1,024 such tasks took one iteration. | 22% | 32 per batch while requests wait. |
| The restart check and the cleanup visit 57 million intervals. | Calculated: 2 GB over the leader's link | Each step waits 100 ms while requests wait. |
| A new leader assessed every range. | 8% for 45 s | A table of 8 bytes per disk recognizes healthy ranges: 0.43 instead of about 3 CPU seconds. |
| Requests ran for 20 ms of each iteration. | | Twice as long as the other work, from 4 to 20 ms. |
| A refusal cost the main thread a hop, two tasks and a timer. | About 10% | For 2 s after a refusal, the connection threads admit 384 requests of that class. |
| The leader sent the partial last page of the map to each gateway itself. | 760 MB for 4,000 gateways | Relays carry it: 320 MB for 8,000, now mostly disks. |
| The leader took over gateways whose heartbeats it had refused, as stuck recoverers. | 244 of 4,000 were fenced | A heartbeat counts on arrival. |
| Each takeover ranked all journals again, and each tick examined every lane of the silent ones. | 13% | One ranking per tick, and one pass per poll interval. |
| Once the pause of 30 s was used up, late nodes were suspected, and each suspicion went to all gateways. | 3,700 changes of suspicion | Observed time runs at a fifth while the leader is overloaded and a tenth of the machines are late. |
| Guests began to look their volumes up 5 s after the view had loaded, and each relayed lookup visited all disks. | 1.2 million attempts in 55 s | They wait for the listing while the leader refuses calls. Retries slow down with the cluster's size. |
| One thread read and parsed all pages of the map, since the keys were divided by count. | | Each directory is divided among 8 threads. The former leader loads during the election. |

## Steps

One run each, and the host's load differed between them, so only the outcomes mean anything. The changes were not measured one by one.

| 500 machines, 100,000 guests | Outcome |
|---|---|
| Before | 20% served after 100 s, and hardly rising. 244 gateways fenced. |
| Registration slots, a fixed slice of 4 ms, the gateways' changes | **No better.** Repair's batches made iterations of 30 ms, so requests got an eighth of the thread. The state was that of the collapsed run. |
| Also small batches, the adaptive slice, heartbeats that count on arrival | 26% after 75 s. 3,000 changes of suspicion once the pause had ended. |
| Also refusals on the connection threads, and longer backoffs | **All served after 66 s**, with no suspicion and no fence. |
| The same at 1,000 machines, before observed time was slowed | 13% after 121 s, and rising, in one term. The thread got 0.45 of a core, and the steady load there is 0.63. |

`nice` did not protect these runs from builds: the kernel's autogroups share a core between sessions first.

## The question for separate machines

Does the power loss at 1,000 machines now end, and within 60 s? The leader needs a whole core for that, beside 9,000 stand-ins with TLS, which one shared host cannot give. The cluster is that of the first two runs.

## The run on 39 VMs

One run, with all changes above. **The power loss still does not end**, although the leader now keeps its term. Processors differ between VMs by up to a factor of 2, and tunnels carry the traffic.

| | Earlier runs | This run | Target |
|---|---|---|---|
| The leader's thread, steady | 0.74, 0.77 | 0.81 | 0.5 |
| Change of leader: term loaded, last gateway | 4.7 s, 8.8 s | 4.9 s, 7.7 s | 5 s |
| First start: the map, its copies, the gateways | 124, 160, 107 and 167 s | 174, 373, 168 s | |
| Power loss: reading the state | 37, 28 s | 20 s, of which 4 were in the election | |
| Until the term is loaded | 48, 42 s | 34 s | |
| Until all nodes have registered | | 59 s | |
| Terms lost | 2, in the second run | 0 | |
| Changes of suspicion | 38,000, in the second run | 3,500, all after 125 s | |
| Journals opened after 190 s | 6,600 | 6,700 | |
| Guests served after 190 s | 2% | 25% | All after 60 s |

In the first start, 16 hosts poll the status without a pause, which bypasses admission. That may be why the copies are slow; it was not examined.

Two limits remain.

**Commits.** The leader made 144 in its first 10 s, so 14 a second of 126 keys. That explains the 25 s of the registrations, and probably the 70 to 100 journals a second that followed. A power loss changes about 100,000 keys, which is
a minute at that rate. etcd logged only one slow transaction, so the 70 ms are the tunnels and the leader's own loop.

**The fixed load grows as gateways return, until nothing is left.** The thread was saturated throughout, and the rate fell to 8 journals a second. The one profile, of 4 s at the end:

| Share | Work |
|---|---|
| 20% | Ticks: 45 ms each, and 130 to 170 ms once a second with the owner monitor. They walk 14,000 journals in a `std::map`. |
| 13% | Taking requests over from the connection threads, and node heartbeats |
| 12% | Gateway heartbeats. After a refused one the next has all clients and usages, so a refusal makes more work. |
| 7% | The rebalancer's summary of all disks, and the reassessment of repair targets |
| Under 1% | Opening journals and moving volumes |

One host of 16 never loaded its map. Its pages shared a class with the polls of 7,500 gateways, and one refused page ends a pass, which is the likely cause. They now have a class of their own, which only a unit test has checked.

### What to try next

[A later entry](power-loss-waited-for-commits.md) has what became of these.

| Change | Expected gain |
|---|---|
| One marker for a machine's restart instead of two for each disk | 13 keys per registration instead of 37 |
| Several transactions per round trip of the loop, or more keys in one | The minute of commits |
| Longer intervals for gateway heartbeats, and no full client reports, while the leader is overloaded | A quarter of the thread, when it is needed |
| Ticks that visit only journals and disks whose state has changed | 20% of the thread in a restart, and 10% when steady |
