# Failure detection

## Problem

A wrong "failed" moves terabytes, and a wrong "rolled back" makes a disk useless to the lanes that contain it. The evidence
is heartbeats, which are late or missing as often through the controller's fault as through the node's. The options below were
compared on paper. The chosen rules each have a test in `tests/unit/controller/`.

## Silence

| Option | Outcome |
|---|---|
| Wall-clock age of the last heartbeat | A paused leader wakes up and fails everything |
| Stored deadlines | The outage of the control plane counts against the disks |
| **Observed time**, which stands still while the leader is paused or cannot commit, and restarts in each term | Chosen. A failover lengthens a grace period and never shortens it. |

After 1 s without a heartbeat the leader probes the machine directly, through two random nodes, and through the node that last
relayed an answer. The last is there so that a machine that few peers reach does not flap with the random choice. In the simulator a
machine cut off from all controllers for 120 s, across a failover, was never suspect.

A leader that hears no node for 10 s resigns, because it may be the one that is cut off. It does so once per outage. Resigning
every time would rotate the leadership for as long as the nodes are really down, with 2 s of API outage each time.

## Late heartbeats

Start IDs are random, so a late first heartbeat of a dead process looks like a restart with rolled-back disks.

| Option | Outcome |
|---|---|
| Remember recent start IDs | The first design. It misses a start that died before it registered, and would then refuse the live process for ever. |
| A start counter on the disks | It is rolled back or erased with them |
| A token that the node must echo | Accepts a dead process whose disk has since moved to another machine |
| **Probe the advertised address for the start ID** | Chosen. One RPC per start, which also finds a wrong advertised address. |

A failed disk rejoins when its generation passes the one at its failure. That proves a later successful write, so a
late healthy heartbeat cannot revive it.

## Gateways

"Take over when no node reports a renewal" is wrong in both directions: a controller that hears no nodes would take over a healthy
gateway, and a gateway that reaches one node would never be taken over. The rule is instead that, in every lane, 5 members'
machines are heard and report no renewal. A lease needs 8 of 12, so the gateway has none.

Recoverers cannot form a cycle. A recoverer is open when it is assigned and journals never reopen, so each link points to a
journal that closed later.

## Measurements

One run on real processes, 16 x 2 disks of 128 MiB on tmpfs, polled with `strew status`:

| Fault | Result |
|---|---|
| Injected EIO on an idle disk | Failed after 0.28 s |
| SIGKILL of a gateway | Takeover began after 3.8 s, and health was `ok` 3.3 s later |
