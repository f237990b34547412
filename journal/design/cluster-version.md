# One cluster version, raised by the operator

**Problem.** Each release had another RPC version, so each upgrade stopped all processes, with no canary and no way back. Nothing kept an
earlier release away from newer data either: 0.2.0 wrote the same disk and control formats as df37df9, and only its changelog forbade going back.

| Event, at 14 nodes | Client stall |
|---|---|
| All processes, df37df9 to 0.2.0, under a writing guest | 1.4, 1.8 and 1.9 s |
| Rolling restart of 4 nodes; of 3 controllers; neither | 45 ms; 30 ms; 14 ms |
| Restart of the volume's gateway | 0.4 to 0.5 s |

At 200 nodes and 1,600 gateways, 0.2.0 needed 95 s after a stop of everything, or did not return within 180 s.

## Options

| Option | Verdict |
|---|---|
| Keep no wire compatibility and restart everything fast, as FoundationDB does | A full node takes 13 s to start, and there is no canary. |
| Negotiate features for each connection | Does not cover stored data: any gateway may recover any journal. |
| Activate the new version as soon as all processes have it | Ends rollback just when the new release first runs everywhere. |
| One version and a finalization, as in CockroachDB and Ceph | Chosen. Receivers accept everything, so activation needs no barrier. |
| Mix with 0.2.0 too | Keeps its journal writer and its recoverer, which fences only 5 members. Instead this release raises the disk, control and RPC versions before anything else, and that one upgrade is a restart of all. |

## Details that had alternatives

- **Nodes and gateways raise their greeting's minimum to the active version, and controllers do not.** At first nobody did, so that a new hypervisor with an old
  package could tell the leader its name. But a node that had missed the finalization then started from the old build in a control outage, resumed its cached
  registration, and became the tenth machine of a write at the new version.
- **The leader reads the greetings of silent processes.** The server greets first, and 0.2.0 hangs up on an unknown version without a word. So the
  likeliest mistake, a machine that was not restarted, leaves no trace at the leader unless it connects itself.
- **Tests use a second binary.** The plan was a hidden option and a version 2 that gates nothing. That would have given every operator a finalization
  without a gain. `strew_next_release` links the same objects with another `BuildInfo`, and `strew local start` then runs it as a real upgrade would.
- **The commit is linked only into those two programs.** In the base library it would relink every test at every commit.
- **The leader key gets the version only once there are holders.** A leader on an emptied etcd creates a cluster at its own highest version. Taking the
  maximum with that in a recovery would have finalized an upgrade that nobody had asked for. The recovery compares cluster IDs for the same reason.
- **Gateways report the version back, nodes do not.** A node stores it with the control version, which already refuses a recovery that lacks it.
- **A registration is checked twice,** because the leader probes the node in between. Random offsets rarely fall into that window of under a
  millisecond, so a test widens it with a link delay and asserts that it was reached.

## The upgrade from 0.2.0

On 14 nodes and 3 busy cores, an NBD guest and a vhost-user guest filled ext4 file systems while all processes got SIGTERM and were started from this build.
In 3 runs both wrote again after 7.2 to 7.5 s, saw no I/O error, and had the same checksums after a reboot. The stop took 3.2 s of that, since gateways wait for a
controller to release their volumes. The real 0.2.0 then refused etcd and the disks, and changed no byte of the 3 disks that were compared. A node and a gateway that
were left on 0.2.0 were named by status.
