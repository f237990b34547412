# Group snapshots

## The problem

A VM with a data disk and a log disk needs both at one instant. Two single snapshots are taken some milliseconds apart, by different gateways, and a
database can write its log and then its data in between. The only remedy was `virsh domfsfreeze`, which stopped a test guest for 0.5 s and needs an agent.

## The limit

Gateways share no clock that could be trusted for this, so some messages must order the captures against the writes. The least is two round trips from
the leader: one to learn that every owner has stopped something, and one to let it go on.

## Options

| | Order of steps | Why, or why not |
|---|---|---|
| Hold replies (the first design) | Capture, hold the replies to later writes, release when all have captured | A read can return a later write whose reply is held, and a write to another volume can depend on that read. So reads would have to be held too. Every volume waits for the slowest capture, which waits for a checkpoint lock. The leader needs a third message to learn that no hold has expired. |
| **Hold starts** | Hold new writes everywhere, then capture and release each | Whatever a client has seen by the instant is applied, so reads need nothing. A slow capture delays only its own volume. The owner checks its hold at the capture, without comparing clocks. |
| A timestamp in every write | No wait | It needs bounded clock error for correctness, and several versions in the memtable. |

A round of preparation precedes the holds. It writes the checkpoint that a capture would otherwise begin with, and it finds a dead owner while no write
waits: during a takeover of 7 s, the leader's attempts hold nothing. With at most one attached volume there is no hold at all.

A hold lasts at most 0.5 s. It has no timer of its own: the first write that has waited that long ends it, and the capture is then refused. After a failed
attempt the leader waits 0.5 s, so that clients get at least half of the time.

## Storing the result

A volume's record can have 1 MiB, which is also etcd's limit for a transaction. Refusing groups that do not fit would make the command fail after years of
use. A group record that points to staged roots would have changed every reader of snapshots. But staged changes commit in order, so a crash leaves a
prefix. One intent record before the changes, erased after them, tells the next leader to undo a creation or to finish a rollback or a deletion.

## What the tests showed

| Planted bug | Simulator, 18 tests | Real processes |
|---|---|---|
| Writes start during a hold | 15 fail | Passed at first |
| An expired hold is accepted | 3 fail | Not tried |

The first test on real processes could not fail: on one host the leader's three requests arrive closer together than two dependent writes. It now reaches one
gateway through a proxy that delays by 30 ms, and the planted bug fails it.

With a delay of 60 ms to one owner, no simulated write takes 200 ms. With an owner's request 1.5 s late, or the leader killed during the holds, none takes 1 s.
