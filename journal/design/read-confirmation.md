# Confirm a read with 5 members, fence 8, and skip the wait for the lease

## Problem

With a gateway on each hypervisor, requests are too sparse to share anything. At 190 requests per second and gateway, f58c9f2 sent 3.3 renewals per request of the cloud
load: 12 for each read, of which it needed 8, and 0.38 for the periodic probes of three lanes. At peak, confirmations cost 4 KiB reads 37% of their rate.

A takeover also waited 3.15 s for the former owner's timed lease, although no read had relied on that lease since batch format 3. From the start of a killed gateway to
its first read took 3.31 to 3.38 s, and 0.13 to 0.19 s with the wait disabled (5 restarts each).

## The bound

A read is safe if the L members that confirm it and the F members that a takeover fences intersect: L + F > 12. A takeover must proceed with 4 unresponsive members,
so F <= 8, and L = 5 is the minimum without a clock. In the model, L = 4 and F = 7 each give a stale read, and F = 9 blocks a takeover.

## Options

The rates are from prototypes on 8 shared cores, in single runs that drifted by about 20%. The counts are reliable.

| Option | Result | Verdict |
|---|---|---|
| 8 of 12, fence 5 | 13 RPCs per read at depth 1; 134,000 to 143,000 reads per second | Replaced |
| 5 of 5, one round in flight | 93,000 against 132,000 reads per second, because each read queues behind the slowest of 5 | Rejected |
| **5 of 5, 4 rounds in flight, fence 8** | 6 RPCs per read; 165,000 reads per second. Without any confirmation, which is unsafe, 175,000. | Chosen |
| Members 0 to 4 or any 8; fence any 5 with one among 0 to 4 | Argued only. It keeps nearly all of the earlier availability. But one slow member of the five costs 8 again, and whether a takeover proceeds depends on which machines are down. | Rejected |
| Confirm by the data read alone, or by one witness | Fewer than 5 members can all be unresponsive in a takeover | Unsafe without a clock on the nodes |
| A timed lease | A suspended VM's clock stands still, which [gave a stale read](../bugs/suspended-gateway-served-a-stale-read.md) | Unsafe |
| Datagrams | Not measured. Renewals are now 14% of a node's small RPCs. | Not built |

## What each change gains

`RequestCostTest` sends 4,000 requests of the cloud load at 190 per second through one simulated gateway. Each row changes one thing.

| Variant | Renewals per request |
|---|---|
| Each round goes to all 12 members | 3.27 |
| To 5 members | 1.58 |
| To 5, and appends confirm nothing | 1.58 |

**Confirmation by appends gains nothing at this rate,** which the design had expected to matter. A read and a batch must leave in the same iteration of the event loop. It
saves the whole round when a guest submits reads and writes together, and it is a few lines. Only batches of up to 64 KiB count, since the read would wait for the
transfer of a larger one.

On real processes, from the start of a killed gateway to its first read, with the data checked (5 restarts each, on 4 cores of a busy host):

| | Seconds |
|---|---|
| f58c9f2 | 3.27 to 3.30 |
| Without the wait | 0.10 to 0.18 |

## Details that matter

- A round's number is taken before its first request is sent, and its replies count within one lane. The model has a counterexample for an earlier append, for an
  append that passes the fence, and for replies from two lanes.
- The prototype sent a new round to all 12 after 2 to 20 ms. The product sends the same round to the other 7, so the replies that have arrived still count. It does so after 3
  times the mean latency, within 1 to 20 ms. A refusal moves on to the next member at once.
- The prototype ranked members by their latency. The product only moves a member that caused a hedge to the end of the order, which starts at an index that depends on
  the lane. So no estimate is needed, and gateways do not all choose the fastest nodes.
- These rounds do not set `is_reachable` or extend the lease. They skip 7 members, and would make those look unreachable.
- Each `JournalRecord` stores its confirmation quorum, and the fence quorum follows from it. A released journal has none and keeps 8 and 5. A released recoverer would
  fence only 5 of a new journal, which the model shows to be unsafe, so released programs refuse the disks and the control state.
- The controller still starts a takeover when 5 nodes of each lane report no renewal. That is a trigger, and no safety rule.
- The lease wait had a second job: slow disks got time to answer, so that a kept batch needed no spare slices. A takeover now waits until all members are final, or for 0.3 s.

## A wrong guess: removed disks

Removed disks must count toward the 8, or 5 destroyed disks would block a takeover for good. The first version counted them like fenced ones and deleted the timed lease, on the argument that only
`--force` removes a lane's member, by which the operator states that it is destroyed. A test on real processes broke it before the merge. With the owner and 5 members cut off, status
recommended the removal, one removal let the takeover finish, and the former owner then returned old data for as long as the partition lasted. f58c9f2 returns EIO there, and an operator
cannot tell a partition from a destruction.

No rule without a clock can fix that: the owner sees 5 members that accept, and the recoverer must proceed if those 5 are destroyed. So the lease stays for this one case.

- 5 members confirm only while the owner has a lease, which 8 members give to the periodic probes at no cost. Without it a read needs 8, as before.
- A takeover that has 8 only with removed disks also needs 5 fenced members, which deny a new lease, and then waits 3.15 s.

A stale read now needs a wrong removal **and** a stopped clock. The model checks each of the two alone, and has a counterexample for each of the three parts of the rule.

## A second wrong guess: one removal and one clock

That rule was merged with a known stale read, which f58c9f2 did not have: a suspended owner, 5 members cut off with it, and one of them removed.

**The bound.** Without a clock, the members that confirm a read must intersect those that the recoverer reaches. If a takeover proceeds after k removals, a read needs k + 1
members. So every design trusts either the operator or a clock from some k on. f58c9f2 did from 8 on.

| Option | A stale read needs | Verdict |
|---|---|---|
| Removed disks count as fenced | 1 wrong removal, and the owner's clock stopped | Replaced |
| Confirm with 8 again | 8 wrong removals | 13 RPCs per read instead of 6 |
| A removed disk counts once its node has acknowledged that | Nothing | 5 destroyed machines acknowledge nothing, and would block their volumes for good |
| The operator also declares the gateway dead | Both declarations wrong | One who believes that a room is destroyed declares both. It adds a step to the released procedure. |
| Nodes confirm only while a controller answers them | A deposed leader's clock too | Reads would cost more in every control outage |
| **A lane is given up only when all its unfenced members are removed** | 5 wrong removals, and the owner's clock stopped | Built. Within the fault bound no removal and no clock matters. It is too weak alone, for the reason two rows up. |
| **The members time the lease too** | 5 wrong removals and 6 stopped clocks, or 8 wrong removals as in f58c9f2 | Built |

A renewal's reply has the node's clock. When a probe gives a lease, each member's lease starts at its last reading from before that probe was sent. At that time fewer than 5
members were fenced, so the recoverer's wait began later. A reply counts toward the quorum of 5 only if it is within 3 s of that reading. The node keeps no state, and a reply grows by 9 bytes.
Appends and probes go to all 12 members, so they simply need 8. A detector of gaps between renewals was rejected on paper: many short suspensions pass it.

The price: with 1 destroyed and 4 silent members of a lane, a takeover waits again, as it does with 5 silent ones. In a journal's first 0.6 s no member has a lease, so a read sends 8 renewals in two steps.

## What the wait had hidden

A gateway that forwards refreshes its routes in the background, and the 3 s gave that refresh time. Without them, `test_forwarded_requests_reach_the_new_owner` sent a write to the
replaced owner just after the new one had begun to serve, and its unknown outcome ended the session. The reply with the write's token now says if the owner's lease has expired, and the
forwarder then looks the owner up before it sends the write.

## The price

- A takeover waits while 5 or more members of one lane are unresponsive or failed. It used to serve the decided part with up to 7. That is beyond the promised 4, but a
  lane that holds no batch counts too. Status names the disks.
- A stale read takes 5 members without a fence, and it used to take 8. So with 4 unresponsive members, one more that loses its fence is enough. A disk loses it only if it is rolled back
  together with its node's state directory, and then reaches no controller.

## The model

In `journal.pml` the lease now never expires, except in the configuration with 7 wrong removals. Every configuration asserts that no lane can confirm a read once a recoverer serves. That removed 13 to 49% of the states
of the configurations for batch formats 1 and 2, which are the cheap ones. The searches of CI rose from 57 to 79, and their CPU time from 164 s on an idle host to 241 s on a busy one. Most of a search's time is its compilation.
