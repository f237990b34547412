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
