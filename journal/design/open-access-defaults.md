# Two unsafe defaults that stay

Both were examined again in the code for 0.3.1. No fix was built, and their tests are still expected to fail.

## Group `strew` opens every volume

| Option | Obstacle |
|---|---|
| Requiring `volume socket --user` by default | One line for vhost-user, but the same group opens every volume by name on the NBD socket beside it. Running guests without a named user could not reconnect after the upgrade. |
| A user per volume on the NBD socket too | libvirt runs all guests as one user, so it separates none of them. |
| An unguessable export name | Volumes open by their plain name in the manual, and each existing URI would have to keep working. |
| `--nbd-tls` in the package | It separates guests, and is the documented remedy. But every guest's configuration needs credentials first, and a gateway key cannot serve it. |

No default can separate guests while the manual's commands keep working. Its QEMU and libvirt configurations give a client no secret, and libvirt runs all guests as one user. So the gateway gets the same
user, group and bytes from a volume's guest as from another guest that names that volume. Telling them apart needs a secret or a user per guest in each guest's configuration, which is what `--nbd-tls` and `--user` are.

## A snapshot of 0.2.0 that has clones stays plaintext

The [three earlier options](plaintext-migration.md#what-stays-snapshots-with-clones) still fail, and so do two more.

| Option | Obstacle |
|---|---|
| Flattening automatically while the copies fit | It takes space and changes bills without a command, and cannot be undone when the cluster fills later. It would also leave the common case, a golden image with many clones. |
| A node encrypts such a fragment on its disk | It would work. It needs a second fragment format in reads, repair and the scrub, and nodes that decrypt, so a node without the data key could no longer serve its disk. |
