# A takeover reads payloads on demand, and serves without a write quorum

## Problem

A recoverer held each journal twice: 1.5 times its size as slices, and once as records, until the volumes were adopted and flushed. That needs 10 machines. Four known issues followed.

| Effect | Cause |
|---|---|
| With 9 machines, 2 of 8 volumes with journals of 120 MiB could not be read | Takeovers beyond 512 MiB waited for a flush |
| 24 undecided journals exceeded `gateway.memory` | Each stayed in memory until its decision |
| An acknowledged write returned EIO with 9 machines | It followed an undecided batch, and only the adoption made it final |
| The recoverer's own volume took one write per second | Adopted memtables filled its journal, and cannot be flushed until a controller records the adoption |

## Where the seconds go

`python3 -m bench.takeover` fills a journal with 4 KiB writes and kills or pauses its gateway. The times are seconds after the fault, on 4 cores of a host with a load average of 75, with disks on tmpfs.

| | 88c12dd, 4 runs | Now, 6 runs |
|---|---|---|
| The recoverer is named | 3.75 to 3.94 | 1.73 to 2.15 |
| Its heartbeat tells it | 3.78 to 4.15 | 1.82 to 2.37 |
| The journal is read and decided | 4.05 to 4.37 | 2.11 to 2.77 |
| First read | 4.16 to 4.53 | 2.19 to 2.98 |
| First write | 4.35 to 4.71 | 2.44 to 2.81, and 3.34 in the first run |
| The recoverer's peak memory, MiB | 466 to 595 | 439 to 663 |

With the old timeout, reading on demand took 4.34 and 4.39 s to the first read, and 0.1 s more than before to the first write. So it gains no time, and no memory for a single journal.

The bound for the rest is the transfer: a journal of 128 MiB has 192 MiB of slices, which take 0.16 s at 10 Gb/s, and the adoption sends as much again.
**Reading was never the cause of the delay.** The timeout was.

## When a takeover starts

The first version simply lowered the timeout to 2 s. A run with 200 nodes and 1,680 gateways then showed two problems that this would have made worse.

| Observation | Change |
|---|---|
| Under a burst of 512 KiB writes, 358 takeovers hit live gateways, which had sent neither heartbeats nor renewals for 4 s. They came in groups, the first of them on one host. | 2 s apply only while a volume of the gateway is being looked up, so that a client gains. 5 or more silent gateways are awaited like those of a power loss, and a heartbeat counts as a return. |
| All gateways were killed and returned within 25 s, with the leader alive. 1,600 journals went to the first 28, and 35 to their own next start. | The same wait. Its limit of 5 minutes starts when there is a recoverer. |
| Each of those 28 got 57 journals and 1,400 volumes | A recoverer gets 8 journals at a time, unless a client waits. Ties go to the one that has had the fewest, and no longer to the oldest. |

A journal does not move to its restarted gateway once it has another recoverer. That one may be serving reads, and can be fenced only together with its own journal.

## Handing many volumes back

Three minutes later, one of those gateways had returned 86 of its 1,400 volumes, and most forwarded writes of 512 KiB timed out. A handoff started only when a write's payload had arrived, and then competed with
all other payloads for the owner's link, so its drain of 2 s expired. Now, once 4 volumes are moving, the request for a write's token starts the handoff and is refused, so no payload goes to the old owner.

| `MassHandoffTest`: 200 volumes, 400 writes, a link of 6 MiB/s | Until all writes end | Volumes returned | Handoffs abandoned | Requests forwarded |
|---|---|---|---|---|
| Before | 40.1 s, with over 57 errors | 131 | 268 | 399 |
| After | 4.4 s | 200 | 0 | 8 |

A handoff at the opening of a session was rejected: a migration's destination opens one long before it writes. Releases are still one request each to the leader.

## Options

| Option | Verdict |
|---|---|
| List only the slices' headers, and read all payloads on demand | It would save up to 0.2 s. But a slice's checksum covers its body, and a batch with wrong parity would be found only after its volume was served as intact. |
| Adopt at once, with all recovered blocks as undecided ranges in the root | Writes would not wait for the copy. But the ranges of a full journal take 320 KiB in every slice of every root, and snapshots and handoffs would depend on the former journal in every takeover. |
| Keep journals in memory while they fit, and else read on demand | Two paths, of which the tests would mostly run one |
| **Read and check everything once, keep the metadata, and put the payloads in a cache** | Chosen. One path, and a single journal is still read once. The simulator's cache has 128 KiB. |

## Decision

- `JournalScanner` frees the slices of a batch once all its records are decoded. Those at or above the commit watermark stay, since they may need spares. The writer's window bounds them.
- The memtable of a recovered volume has locations instead of payloads. A miss asks every member that has a slice, which costs half more bytes and needs no hedging.
- The memtable gets its payloads **before** the adoption starts, under one limit of 512 MiB. So the adoption, flushes and snapshots are unchanged, and no record of the new epoch exists while a reload may be necessary.
- Undecodable batches are freed too, beyond 4 MiB per journal. A member that answers later then starts a new scan, because its answer without the other slices would look like a loss.
- **Disks can now fail between the decision and the adoption.** A failed read starts a new scan that forgets all freed batches. The recoverer is then in the state of a second one, for which the rules and the model exist:
  the recorded batches stay kept, and are undecided or lost. The price is that the recoverer's memory is no longer a further copy beyond 512 MiB.

What remains per journal is its metadata. By the sizes of the structures that is about 15 MB for 65,536 writes of 4 KiB, and much less for larger ones.

**A wrong guess.** The first version forgot the decodable batches in every new scan. `ResolvedCarryForwardSurvivesATakeover` then never resolved: with two groups of machines down in turn, each batch is decodable at some time, but never
all at once. A decision needs only to have seen each batch, and the resolver needs only the payloads of the undecided blocks.

## Writes after an undecided batch

The journal's record gets a **minimum end**. Every later recoverer treats the batches below it as if it had found their marker, so it cannot discard them. It passes a batch only if that one is decodable, and has its spares,
or has a marker, and so has had 10 slices.

Raising the recorded *kept* end instead would have needed no field. But a kept batch that falls below 8 slices is lost at once, whereas one that only has a marker may never have been acknowledged, and an operator can revert it.
The undecodable records below the minimum end stay tentative for the same reason. A decision that was made without knowing the minimum end changes nothing at the controller.

The model has a counterexample without the rule, in which an acknowledged write is not served, and one without the implied marker, in which a value disappears.

## Adoptions without a controller

The unrecorded memtables take at most a quarter of the journal's limit, unless there is only one. **That alone made things worse:** a waiting volume had already appended its index, its recovered memtable counted as
needing batch 0, and so the journal was never truncated and writes got ENOSPC. A volume that waits now pins only its index. Waiting before the index was rejected, because the first record starts the sweep that frees space on a full cluster.
