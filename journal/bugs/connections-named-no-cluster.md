# A cluster with the same key deleted, read and overwrote another cluster's volumes

**Found by** independent model-run tests of mistaken identities.

**Symptom.** A staging cluster had a copy of `cluster.key`, and took over one address of production.

- With a controller's address, and after a crash of production's leader, all nodes applied staging's deletions. A live volume with the same ID lost its chunks.
- In the same situation, an open forwarded NBD connection read and overwrote staging's volume of that ID, without an error.
- With a dead node's address, a staging node with the same disk ID kept that machine up, so `tolerated_failure_count` was one too high.

**Cause.** The key was the only proof of membership. Volumes, disks and journals are numbered from 1 in each cluster, and only the node's heartbeat named the cluster.
A node even stayed with the leader that refused its heartbeats, because a refusal counted as an answer.

**Fix.** Each end of a connection [names its cluster](../../docs/formats/rpc.md#cluster-ids). The server checks each request and the client each answer, in one place for all methods.
A peer of another cluster counts as unreachable, so every caller already knows what to do. A gateway keeps the ID of its first leader, also across restarts and reloads,
and that binds its sessions to their volumes. A controller that does not lead reads the ID from the leader key, because it forwards the operator's commands.
A probe identifies disks by UUID, because it is the one request whose reply is believed for a process with an unknown start ID.

**Options that failed.**

| Option | Why not |
|---|---|
| The ID in the greeting | Old peers expect 32 bytes. And a process gets its ID while its connections are open, so each would have to be closed at that moment. |
| Mixing the ID into the key | A refusal could not name the clusters, and a leader on an empty etcd could not reach the holders. |
| Adopting the ID of any peer | During an upgrade an old leader names no cluster, and a foreign node at a reused address would have captured the gateway. Only a leader's successful answer counts. |
| Refusing servers without an ID | A gateway that starts under an old leader has none, and could not have been forwarded to. |
| Trying the clusters of a node's disks in turn | A node with a stray disk would drop out of the holders' quorum in every second heartbeat. It names no cluster until a leader has accepted it. |

**Cost.** One frame per connection, and an atomic load and a comparison of 16 bytes per message. A gateway that is moved to another cluster needs its `cluster-id` deleted.

**What remains.** A process without an ID cannot be told apart: a release before cluster version 2, a blank node, a gateway at its first start, and the command line, which uses HTTP.
A node whose devices are all absent counts as blank, and a foreign leader can bind it until its next start.
A new cluster that gets the heartbeats of 5 foreign machines before its first map still takes them for a loss of etcd.
Two clusters on one etcd are one cluster to their controllers.

**Tests.** `ClusterIdentityTest`, `ForeignClusterTest` with the three cases above and a restart of all nodes, and `test_cluster_identity.py`.
