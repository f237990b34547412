# The etcd of `strew local` needed no credentials

**Found by** a review of external assumptions.

**Symptom.** Any user of the machine could change the control state, also in a cluster whose NBD needs credentials.

**Fix.** A new cluster whose `local.nbd_transport` is `tls` or `unix` runs etcd with mutual TLS on its client and peer ports, as a deployment does.

**First decision.** With the default of that time, plain NBD on loopback, every local user can overwrite the volumes, so closing etcd alone protects nothing, and would break programs that use its
documented plain endpoints. An existing cluster keeps plain etcd, because etcd stores the URLs of its peers.

**Second fix.** That left the default unsafe, so the default is now `unix`, and `strew local` clears the write permission of other users whatever the umask.
`tls` was rejected as the default, since `volume uri` would then need credentials before any stock tool works. A directory of mode 0700 was rejected, since
a QEMU of another user could then not reach the vhost-user socket that `volume socket --user` gives it. The test harness and the benchmarks ask for `tcp`, so their loads are unchanged.

**Test.** `test_local_access.py`.
