# Large requests on several threads

The host and the method are those of [aged-reads.md](aged-reads.md).

## Problem

One volume was limited to about 0.5 GB/s. Its gateway's main thread received each byte from the client and sent 1.5 to the nodes, with their TLS and pacing. One bulk thread encoded,
one chunk at a time, and idled during each handoff. Large reads were received, verified and decrypted on the main thread.

## Roofline

| Per MiB written | Passes over 1 MiB |
|---|---|
| Client to gateway | 2 copies |
| Encryption, parity, checksums, and the check of the encoded data | 1, 1.5, 1.5 and 1 |
| Gateway to nodes | 3 copies |
| The nodes' check, and tmpfs | 1.5 and 1.5 |

That is 13 passes. A store without checksums and encryption needs 8, so **at equal efficiency Strew is slower than such a peer**, whatever its threads do.
A full chunk needs 3 fragment writes per MiB, each with at least 4 wake-ups of a node, and 3 appends for its index change.

The profile had 22% of the time in passes over bytes. The rest was per message: 4.5 fragment writes, 10.5 pieces, 3.1 deletes, 3.7 appends and 33 wake-ups of nodes per MiB.

## Changes

| Change | Before | After |
|---|---|---|
| Transfers move to bulk threads while over 2 MiB is in flight: the main thread's us per MiB written | 845 | 487 |
| The same per MiB read | 860; 863 | 476; 422 |
| Pieces per MiB written; read | 12.3; 9.0 | 6.7; 5.0 |
| Deletes wait 50 ms for each other: requests per MiB | 3.0 | 0.9 |
| Its wake-ups of nodes per MiB; CPU us of all threads | 32; 3,600 | 28; 3,310 and 3,430 |

Chunks of clients are also encoded on all bulk threads at once, which a busy host cannot show. With encryption, old and new at the same time, 8 volumes on 4 gateways:

| CPU us per MiB | Old | New |
|---|---|---|
| Writes: the gateway's main thread | 1,850; 1,640; 1,880 | 870; 960; 830 |
| Writes: all threads | 7,360; 6,370; 7,250 | 6,660; 7,780; 6,420 |
| Reads: the gateway's main thread | 1,370; 1,480; 1,430 | 660; 650; 670 |
| Reads: all threads | 2,880; 3,130; 3,070 | 3,340; 3,210; 3,270 |

So the limit of one thread doubles, and **the cost per byte is unchanged**, or 8% higher for reads. Where all cores are saturated, that gains nothing.

- A light load stays on the main thread. A bulk thread may be encoding a flush for 2 ms, and each handoff is a wake-up.
- Each node belongs to one bulk thread, whose background connection carries these calls too. So a node has no more connections than before.
- Buffers now come from the heaps of the bulk threads, which kept over 256 MiB after a peak. `test_memory_of_unread_replies_is_bounded_and_returned` caught it. Each thread now collects its heap then.
- **Wrong guess:** that deletes can always wait. On disks of 128 MiB in a rebuild, 50 ms blocked client writes, which `SpaceTest` caught. They now wait only while the disk has 64 MiB free.

## Fewer visits to nodes

Beside Vitastor 3.2.3 on the same 5 cores, a core wrote 0.73 and read 0.76 of its MiB on fresh volumes, and 0.4 on aged ones. The samples of a fresh write, without the client:

| Per byte | Share | Per message | Share |
|---|---|---|---|
| The client's socket | 6% | Switches between threads | 13% |
| Cipher; checksums; parity | 5%; 5%; 4% | Our code in the nodes, in which no function has 1% | 18% |
| TCP, with the zeroing of its pages | 18% | Our code in the gateway | 7% |
| tmpfs | 6% | Small sends, polls and other system calls | 18% |

The left column and the client alone cost 0.7 of all that the peer spends. **So 1.5 times its rate would need messages that cost nothing.** Parity with it is the realistic goal.

Old and new ran at the same time on the same cores, with a barrier before each row: stock fio, 4 volumes on 2 gateways, 1 MiB at depth 8, at a load average of 60 to 120.

| Change | Count | MiB per CPU second, all processes |
|---|---|---|
| Clay parity in one pass, with the repair's kernel | 190 to 260 us per MiB became 150 to 190, in a loop by itself | With the next row: 184; 177 became 183; 192 |
| A fragment is allocated, verified and written by the thread that received it | 41 wake-ups of nodes per MiB became 32 | |
| **A deep queue fills its chunks** | 5.0 to 5.5 fragment writes per MiB became 3.1 | 152; 152; 176 became 176; 180; 194 |
| All three | | 140; 146 became 162; 163 |
| The same on a load that it was not tuned to: random 640 KiB at depth 16 | 0.46 chunks per write became 0.28 | 189 became 216 |
| **Large reads share their confirmations** | 4.5 wake-ups of the nodes' main threads per MiB became 2.6 | 315; 335; 317 became 374; 356; 365 |
| GC fetches only live blocks, with the changes of writes, in writes over aged volumes | Half of GC's bytes on the wire, at half-full victims | 74 became 80 |

- **Wrong guess:** that each wake-up costs the same 70 us. The two that the allocator's lock removed came right after another in the same process, whose caches were warm. What costs is the first
  visit to a cold process, so fewer fragments gained several times as much.
- An earlier attempt to fill chunks, in the table below, waited only while another was in flight. But the writes of a chunk are acknowledged together, and the first that returns then often finds none in flight.
- The third row waited without a condition, which would stall every burst. The product's rule needs over 6 MiB outstanding, and backs off for 1 s after two timeouts within 16 chunks. It reaches 3.0 to 3.6 fragment writes.
  Two simpler rules failed: the queue alone rarely holds 8 MiB, since some writes are in the socket or the journal, and a backoff after each timeout left 4.3.
- The encoder is bound by memory on this host, where all 32 cores share 32 MiB of cache. So its gain is a quarter, where the instructions promised two thirds.
- A large read requests a round once half of those in flight lack one, or when it has its data. With one or two in flight that is at once, as before. The rule of the barrier is unchanged: the round starts after the read arrived.
- With the lock, the allocator's other users no longer check and then act. Each takes its sectors in one call that may fail.

## Beside the peer

Strew and Vitastor 3.2.3 alternated on 5 cores, at a load average of 125 to 145, with 4 s per row and stock fio. Strew had 2 gateways and disks of 600 MiB. Vitastor had 64 placement groups and no checksums,
and is not aged, since it writes in place. Strew's aged rows follow one pass of random 4 KiB writes. The host's load differed between the two halves of a pair, so the first pair flatters Strew.

| IOPS | Strew | Vitastor | Per CPU second: Strew | Vitastor |
|---|---|---|---|---|
| 1 MiB writes, fresh | 1,350; 1,013; 995 | 1,102; 1,225; 1,417 | 319; 231; 247 | 241; 261; 298 |
| The same, aged | 288; 360; 387 | | 75; 85; 95 | |
| 1 MiB reads, fresh | 2,319; 1,614; 1,885 | 1,973; 1,895; 2,284 | 527; 362; 441 | 430; 445; 545 |
| The same, aged | 1,126; 966; 982 | | 229; 216; 221 | |
| 4 KiB random reads | 44,400; 48,900; 51,600 | 31,000; 33,600; 44,200 | 13,200; 13,600; 15,400 | 7,000; 7,600; 9,600 |
| 4 KiB random writes | 26,000; 27,800; 32,100 | 3,660; 4,210; 5,570 | 7,300; 7,100; 8,200 | 730; 850; 1,100 |
| Depth 1, reads | 2,440; 2,700; 2,080 | 1,830; 1,300; 2,170 | | |
| Depth 1, writes | 1,670; 1,890; 1,590 | 280; 230; 390 | | |

**GC is the largest gap.** Random writes spread each chunk over its whole volume, so a sequential pass empties no chunk until its end. In another run GC moved 0.55 to 0.69 blocks per block written, and each cost
more than a client's. By calculation even the best victims need about 0.5 over a whole pass, and 1 at its start, which is all that these 4 s cover. Only [chunks that hold a band of addresses](aged-reads.md#decrypting-in-place-and-reads-of-several-mib) would avoid that. [Larger steps](sequential-overwrites.md) have since removed part of it.

## Tried or considered, and not adopted

| Option | Outcome |
|---|---|
| Wait up to 200 ms for a full chunk whenever any is in flight | 3.7 instead of 4.2 fragment writes per MiB, and no less CPU |
| Disk pieces of 1 MiB | No fewer device writes, since the window is mostly half empty |
| A floor for clients' pieces on links | The windows shrink when threads wait for a core: 48 wake-ups per MiB at a load average of 90, and 28 at 63. The estimator cannot tell that from a slow link, and the rebuild's p99 depends on it. |
| `sendfile` from tmpfs | It would speed up only the stand-in for a disk. |
