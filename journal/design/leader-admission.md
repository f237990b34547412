# The leader admits bounded work

## Problem

After a power loss at 200 machines, 40,000 guests reconnect at once, and the leader made no progress ([the runs on VMs](control-plane-scale.md)). The benchmark
hid this, because its guests connected only after the takeover and had their own copy of the retry loops. They now connect first, through `VolumeLocator`,
`ClientRegistry`, `MoveBatcher`, `DamageReporter` and `ControllerClient`.

With those guests the unchanged leader opened its first journal after about 70 s. Nodes relayed 2.4 million lookups, 1,260 of 1,600 live gateways were fenced,
and 8,500 guests were served when the run ended after about 290 s. A fenced stand-in opens no new journal, so that run could not have ended. An earlier prototype
of the stand-ins stalled at 9,210 guests, with a leader of 3.7 GB. The causes:

| Cause | Change |
|---|---|
| A report that had timed out was sent with a new sequence and staged again. Abandoned requests waited without a bound, and every reply waited behind them. | A slot per request and class, held until the commit. A report is repeated unchanged. Damage reports were idempotent already. |
| All requests shared one unordered wait for the thread. | A queue per class, served by weight for 20 ms of each loop iteration. Node heartbeats bypass it. |
| An overload and a timeout in the gateway's own queue both looked like an unreachable leader, so each lookup was relayed through 3 nodes. | Both are `kBusy`. The caller backs off for that class, from 0.1 to 2 s with jitter. The backoff is in `ControllerClient`, so no retry loop can forget it. |
| Each guest polled every 50 ms. | The takeover's listing resolves the names of the guests that connected before it was requested, and the takeover wakes them. |
| A slow leader suspected machines whose heartbeats it had delayed. | Observed time stops during an overload, from a budget of 30 s that refills at a tenth of the time without one. |
| Each heartbeat scanned all journals in recovery, and each restarted disk the whole map, twice. | An index by recoverer, and one scan for all disks |

## Measurements

`python3 -m bench.control_plane --machines 200 --etcd-members 1 --snapshots 1 --root-bytes 512 --repeats 1`, with TLS and the full map. All processes shared
5 cores of a host with a load average of 60 to 118. Each figure is one run. The time until the first journal is mostly 4,800 handshakes, with the P-384 that this
host's OpenSSL prefers, beside the loading of the state. It follows the host's load, so the second column of times says more about the leader.

| Variant | Until all guests are served, s | Of that after the first journal, s | Lookups | Relayed |
|---|---|---|---|---|
| Before | Not within 290 | | | 2.4 million |
| Only the gateways' changes | 29.8 | 11.1 | 0 | 0 |
| All but the listing and the client's wait for a busy leader | 48.7 | 19.9 | 1.07 million | 154,000 |
| All but the single scan, the pause and the longer gap | 24.0, 27.0, 30.0 | 11.8, 12.6, 11.7 | 2,250 to 7,400 | 0 |
| **All** | **27.0, 27.6, 37.7** | **12.5, 13.7, 11.0** | 4,000 to 7,325 | 0 |

- **The gateways' changes alone** end the collapse, since the load then nearly fits. But clients waited so long for their records that a real gateway would have
  flagged their volumes: the stand-ins counted 298,000 such waits, one per guest and 100 ms, against none with everything. The admission is what makes an overload harmless. Without classes and the pause, the simulator's
  flood makes a live gateway silent and fails `volume create`.
- **The single scan** does not shorten the time to serve, because the cleaner gets little of a busy thread. 12 s after health was `ok` again it had cleaned 362 disks
  instead of 89. The thread is about 0.6 busy until the cleanup ends, with either.
- **The longer gap.** In 2 of 4 runs without it, the last 2 gateways lost their journals to others while they backed off. In 4 runs with it none did.
- **The pause and the index** were not measured by themselves at this size.
- The last damage report arrives about 5 s after the last guest, and the last listing of snapshots about 20 s after. Health is degraded until the former.
- A stopped leader took 2.9 s until the last gateway was answered. The steady load is 0.31 to 0.40 of the leader's thread, before and after.
- Racks were looked up in a B-tree. A vector builds the same first map in 1.1 s of CPU time instead of 10.

## Options

| Option | Why not |
|---|---|
| Strict priority between the classes | Heartbeats alone can fill the thread of the largest cluster, and lookups would starve damage reports. |
| No suspicion for as long as the overload lasts, as in the prototype | A lasting overload would hide failures. Treating it as an interruption would also let one late tick in every 3 s do so. |
| A slow commit as the sign of overload | Commits are also slow when holders have died, which is when detection matters. |
| A backoff after timeouts too | It would delay each change of leader, and the relays of a gateway that is cut off. |
| Skipping a client's report that changes only the sequence | A late, older report could then remove the client in the next term. |
| Batching the listings of snapshots | It needs a new message, and no guest waits for them. |
| Resuming the own journal, or sharding the leader | A takeover now costs a few calls per gateway, and none per volume. |

The prototype had 512 slots for ownership, 1,024 for lookups and 128 for reports. The counts here are not tuned either, and no run had a real fsync.

## Open

- After a change of leader on these 5 cores, the restart of the stopped controller made 145 healthy machines silent for about a second, and fewer later. The leader's
  thread was not saturated, so the pause did not apply. The processor was, by 1,800 handshakes, and the node stand-ins share it. The unchanged leader did the same.
  A host with free cores must show whether the cause is the benchmark's.
- A gateway with several threads still makes one lookup per guest to choose its thread, and so does the check of a TLS credential. The stand-ins do neither.
- Nothing has run at 1,000 machines. There the steady load, the disk table and the handshakes remain.
