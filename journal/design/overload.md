# Overload, and volumes that share disks and links

## Problem

Client payloads were sent at once and went straight to the device. A disk refused requests beyond 64 MiB, after their bytes had crossed
the network, and every fragment request had a fixed timeout. In 0.1.0, 16 gateways with deep queues therefore wrote almost only
fragments of abandoned chunks. Resending a refused fragment with backoff hid that collapse, but the device's own queue still made healthy disks
suspect and delayed other volumes' small writes. "Before" below is the code with that backoff.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Where does work wait? | At its sender. The server parses the body of an offer, and reserves memory before the first grant. | Backoff: it resends bytes, and its limit becomes a failure. A window per gateway: its sum grows with the gateways. |
| How is memory divided? | One bound. A peer or a disk's class gets a fraction of what is *free*. | Fixed limits per disk and connection: their sum had no bound. |
| A long queue or a hung disk? | Progress frames restart a call's timeout while its queue completes other calls. | Longer timeouts: they delay detection by as much. |
| Fair shares | Self-clocked fair queueing tags, as the order in the existing schedulers. | One scheduler flow per volume alone: with two pieces in flight nearly every flow has none, so the order is FIFO. |
| Abandoned reads | A cancel frame drops them from the credit queue, the disk queue and the link. | Destroying the handler: a hung read would no longer count, and an unreadable sector would not be reported. |
| A reset connection | The fragment is resent once, within 10% of the calls. | Failing the chunk, which resends 12 fragments. |
| The write timeout | A local write's deadline excludes a chunk write that succeeds. | Dropping a chunk that is already stored. |

## Results

`OverloadTest`, in simulated time, one seed: 13 machines and 8 gateways. The first three rows have 1 MiB/s disks or links. The "before" column is from an
earlier form of the test, with 400 requests in every row, 8 large requests beside the small writes, and volumes filled before throttling. Both had only 16 chunks, so the fullest disk set
the rate of reads: another placement gave 87% of the peak on disks. The test now has 64.

| | Before | After |
|---|---|---|
| 400 requests of 1 MiB, 90% writes, links | 0.35 MiB/s, 393 failures, 13 suspect disks | 8.3 MiB/s, against 7.7 with 8 requests |
| The same, disks | 412 failed attempts, 13 suspect disks, and the API stopped answering | 6.9 MiB/s, against 5.8 |
| 800 reads of 1 MiB, links | 0.45 MiB/s, 317 failures | 7.7 MiB/s, against 7.5 with 64 |
| p99 of 2,300-byte writes beside large writes and reads, 25 MiB/s disks | 82 and 311 ms | 7.3 and 4.2 ms |
| Share of a volume at depth 2 beside one at depth 16, disks | 0.125 | 1.1 |

`bench.overload` with 16 gateways and 25 MiB/s disks, one run each, on a 32-core VM at a load average of 30 to 50:

| | Depth 1 | Depth 100 | Suspect disks | Node memory | p99 of small writes beside writes and reads |
|---|---|---|---|---|---|
| Before, 25 s | 177 MiB/s, p99 139 ms | 144 MiB/s | 11 | 196 MiB | 65 and 74 ms |
| After, 12 s | 174 MiB/s, p99 270 ms | 161 MiB/s | 0 | 119 MiB | 6.5 and 3.2 ms |

With 25 MiB/s links and 8 gateways, depth 100 gave 194 MiB/s against 198. Small writes had a p99 of 18 ms beside large writes, about the minimum window of so slow a link.

## Cost

A grant adds a round trip and two wake-ups to each fragment. Sequential 1 MiB requests on one unthrottled volume, on that VM at a load average of 55,
two alternating runs, in CPU ms per request:

| | Gateway before | After | Nodes before | After |
|---|---|---|---|---|
| Writes, depth 16 | 1.78, 1.80 | 1.95, 2.33 | 2.30, 2.47 | 3.17, 3.76 |
| Writes, depth 1 | 2.58, 2.55 | 3.02, 3.17 | 6.46, 6.34 | 9.02, 8.21 |
| Reads, depth 16 | 0.85, 0.71 | 1.18, 1.02 | 1.18, 1.13 | 1.70, 1.51 |

Writes at depth 16 ran at 573 and 477 MB/s before, and 462 and 251 after; reads at 661 and 855, and 945 and 863. That is mostly noise, and needs a quiet host.
Unlimited windows and whole-fragment pieces removed about half of the added CPU time, so the rest is the extra messages.

## Wrong guesses

- **A share per peer is enough.** A gateway spent its share on the busiest disks, its requests for the others waited beside idle devices, and 60 reads
  failed. The share no longer applies in an empty queue. Conversely, one paused peer could fill a disk's share, so credit that waits for a peer stops counting there after 50 ms.
- **Tags alone are fair on links.** The scheduler prefers the connection with the fewest bytes in flight, so a volume got 0.33 of its deep neighbor's rate on
  the same gateway. With a flow per volume it got 0.67 to 1.4 in three runs, and a volume alone on its gateway up to 2.9.
- **The window grows on a fast resource.** Its samples restarted at each idle moment, so bursts under four windows never completed one. They now span the gaps. The gain was below the noise.
- **Credit replaces every backoff.** With a bound of 512 KiB, refused small reads became 8 reads each, and one seed never recovered. Client reads keep their backoff.
- Fair queueing completes many chunks at once, which exposed a defect of GC: it noticed the start of a chunk write but not its commit, and a cluster that
  writes in flight had filled stayed full.

## Small requests

Journal slices and small responses had no credit. On 1 MiB/s disks, 400 writes of 64 KiB got 2.2 MiB/s against 7.4, because late batches were resent on other
lanes, and disks turned suspect. On 1 MiB/s links, 1,600 reads of 16 KiB delayed lease renewals until reads failed.

| Option | Verdict |
|---|---|
| Credit or pacing from the node | Rejected on paper. It adds a round trip, and processor time just when the processors are the limit. |
| A fixed window per gateway | Rejected on paper. Its sum grows with the gateways. |
| One delay-based window for all of a gateway's reads | Rejected on paper. Unreadable blocks would hold it, and its requests gather at the busiest disk. |
| A delay-based window for the journal and one per disk | Chosen (`RequestWindow`): the rate times 150 ms, plus a constant. |

The window alone fixed 8 gateways. With 32 gateways on links of 2 MiB/s, half reads, it took more. The steps are cumulative:

| Step | MiB/s at depth 100, of 27 to 30 | Suspect disks |
|---|---|---|
| Pauses, for a window below one request; requests of 64 KiB | 17.8 | 8 |
| Requests of 32 KiB from here on | 16.4 | 3 |
| An unused window covers only 20 ms, and starts at 32 KiB | 20.2 | 9 |
| Waiting in the window does not make a read late | 19.8 | 7 |
| No reconstruction of a late read while 5 disks of its stripe have a backlog | 26.9 | 0 |

So the first burst, my guess, was not the cause. Each late read became 15.

| `OverloadTest`, one seed, MiB/s at the peak and at 100 times the first depth | Disks | Links |
|---|---|---|
| Reads of 16 KiB | 8.4, 8.4 | 10.2, 10.2 |
| 90% writes of 4 KiB | 7.8, 7.8 | 8.5, 8.2 |
| 90% writes of 64 KiB | 8.2, 7.7 | 8.5, 8.1 |
| One gateway that flushes, 32 KiB, half writes | 5.4, 5.4 | 7.7, 6.9 |
| 32 gateways, 32 KiB, half writes | 17.0, 17.0 | 27.8, 27.8 |

The first three rows had a constant of 96 KiB in the journal's window. It is now 64 KiB, **chosen by these tests**: one gateway on links keeps 86, 90, 88 and 94% with
32, 64, 96 and 128 KiB, and with 128 KiB one disk among 32 gateways turned suspect. A backlog of reads delays the acknowledgements of writes, so their window
shrinks while its direction of the link is idle. Closing the window as the journal fills gained nothing. The resend delay of a batch now follows a lasting
backlog up to 2 s; its gain was not measured by itself.

`bench.overload` on a host at a load average of 40 to 60, one run each. No request failed, and no disk turned suspect.

| Limit | MiB/s by depth |
|---|---|
| Processors; 8 gateways, 4 KiB | 55, 228 and 344 at 8, 80 and 800 |
| Disks of 1 GiB at 8 MiB/s; 128 gateways, 32 KiB; 96 KiB and the old resend delay | 48, 33 and 18 at 1, 10 and 100 |
| The same with the final code, but disks of 4 GiB and no merges | 50, 46 and 52 at 1, 100 and 1 |

The last two rows differ in both code and setup. Flushes and merges may have started during the first of them.

Requests over 32 KiB keep only 2 ms of queue beyond the initial window. Beside 256 writes of 64 KiB on 25 MiB/s disks, that cut the p99 of small writes from 51 to
19 ms, and cost that volume 11%. At 100 MiB/s the p99 is 4 to 9 ms.

Shares on links were uneven because a fragment that overtook earlier ones moved the virtual time to its own tag. A shallow queue now gets 1.2 times the rate of its deep neighbor
instead of 0.71. A volume alone on its gateway gets 2.6 times.

## Open

- Beside large requests on 25 MiB/s links, small writes have a p99 of 11 to 12 ms, and 14 to 16 beside those of 64 KiB. The tests use 125 and 100 MiB/s.
- The fence of a repair fails the chunk writes that are queued for its range, and they are resent whole.
- On 1 MiB/s links, merges of short chunks that resumed after an overload raised a 1 MiB read from 0.25 to 2.1 s. The two tests of large requests that compare idle latencies disable them.
- Standing credit for an idle connection would save the extra round trip.
