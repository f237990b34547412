# The data key outlives the cluster key

## The problem

Encryption at rest needs a key that never changes. The released rotation stops the cluster and overwrites `cluster.key` on every machine, and its manual
says that no stored data depends on that key. An operator who follows it minutes after an upgrade must not lose the data.

## Options

| Option | Verdict |
|---|---|
| Derive the data key from the cluster key | The released rotation loses all data. |
| A second file that `strew init` writes, and the operator copies | An upgraded cluster has none until the operator acts, and encryption is to be on by default. |
| The leader writes the key to a file, and the standbys follow | Leaves a window in which one machine has the only second way, and needs a protocol that closes it. |
| Each process keeps its earlier cluster keys | No window, but a retired key stays on every machine, and it still derives tokens and certificates. |
| **Each process keeps the one-way wrapping key of each cluster key that it has had** | Chosen. The file is written at the start, before the data key can exist, so there is no window and no protocol. |

## Decisions

- **The key is created by the first request for it,** not at the start of a term. The request carries the caller's copies, so a state that a forced recovery
  has set back to before the key adopts the old key. A creation at the start of the term would have drawn a second one.
- **IDs are fingerprints, not counters.** If a second key is drawn after all, it cannot take the ID of the first. The set of keys only grows, so copies merge without conflicts.
- **A gateway's view is not loaded without the keys.** No journal opens before that, so one condition keeps takeovers, GC and sweep records away from data that they cannot read.
- **No process polls.** Views and heartbeat replies carry an 8-byte digest, and a process makes one call per start.
- **Nodes keep a copy although they decrypt nothing.** The three control machines can be lost together. Nodes have the cluster key anyway, so the copy exposes nothing new.
- **Standbys fetch a copy too.** At first they kept only wrapping keys. If a standby's file was the last one, the leader could not use it, and health stayed `unavailable`.
- **AES key wrap** has no nonce, so wrapping again is idempotent, and it detects a wrong key. XTS does not.

## Limits

A new cluster key does not protect old disks from the holder of the old one: the holders' free space and etcd's history keep the old wrapping. Only a new data key
and a rewrite of all data would.
