# Resuming guests

## The problem

A refused write is ENOSPC, on which QEMU pauses the guest. Nothing resumed it, so a network fault of 25 s stopped every writing guest for good.

## Who resumes

The gateway is unprivileged, may be on another machine, and should not control every guest. A separate service does it. It is Python,
because libvirt and libnbd have bindings there, and the storage binary then links neither.

## When

| Option | Verdict |
|---|---|
| Resume every second | The guest would run with hung I/O for 20 s of every 21, so its own timeouts would fire. Not built. |
| Ask the API for health | Needs the cluster key, and says nothing about one gateway that is cut off. Not built. |
| A real write | Would race with the guest's data. Not built. |
| An empty NBD write, which waits for the volume's admission checks | Chosen. It takes the guest's own route, and returns as soon as it can. |

The probe stores nothing, so it can succeed wrongly. The guest's write then waits, and pauses it again.

## Which guests

The first version read `io-status` from `query-block`, and passed its tests. But under libvirt it logged two resumes, 0.3 s apart, for one
outage. The outage had closed the connection, so without `reconnect-delay` the first retry failed while QEMU reconnected, and `io-status` still said
`nospace`: QEMU 7.2 keeps it for a `-blockdev` disk. One ENOSPC would thus have made every later EIO look like a refusal.
The service now follows `BLOCK_IO_ERROR` events, and repeats `cont` at most twice for the reconnect.

## Waiting without limit

Repeating a write after its timeout could apply it twice, around another client's write. Such a volume instead gets a deadline of two years, so
the write is submitted once. A takeover still ends the session, because the outcome of its writes is then unknown.

## Under systemd

The package was installed once in a Debian 12 guest under QEMU's software emulation, by the steps of the deployment page, with etcd on TLS and 11 further nodes.
The gateway's unit became active with its socket listening and no controller running. A libvirt guest that a refused write had paused was resumed with no set-up.
The log shows the resume in the same second as the first accepted write. systemd restarted each role after SIGKILL, and a purge stopped all four units.
