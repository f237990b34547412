# The Cinder driver

## Problem

A prototype of 69 lines on Debian's Cinder showed three gaps. Deleting the source of a clone ended in `error_deleting`, each clone of a volume took one of its 100
snapshots, and a repeated creation returned 409. The first two are closed [in the controller](trash.md), so the driver keeps no state and runs no cleanup.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| A request whose outcome is unknown | Repeat it at the next controller, after closing the connection. A 409 or 404 then stands for success, because the names have UUIDs. | Request IDs from the client. They would not outlast a restart of `cinder-volume`, after which Cinder repeats the whole call. |
| A clone of a volume | One request | A snapshot, a clone and a deletion. A crash between them leaves a visible snapshot, and only the owner knows whether the volume is unchanged. |
| A deletion under a client | `VolumeIsBusy` | `force`. After a wrong `reset-state` it would take the disk from a running guest. |
| The host's secret | The operator installs it once for each host | Returning it with the connection. os-brick ignores it, and any tenant can ask for the connection of any host NQN. |
| Limits | Cinder's keys for the front end, and Cinder owns the limits | Keys of our own, which would make a type's QoS depend on its consumer |

## What real Cinder found

- During `manage_existing`, `volume.size` is still 0. The first version asked for a volume of 0 bytes.
- The API shows a limit of 0 as null, so a comparison with 0 sent a needless change with every creation.

## Not tested

Nova, and Cinder's own copy of an image. That needs os-brick and a kernel with `nvme-tcp` on the host of `cinder-volume`. The guest
test gives os-brick the same three properties that the driver returns.
