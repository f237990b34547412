# A gateway reload that keeps its connections

## The problem

Debian 12's libvirt cannot set `reconnect-delay`, so a gateway restart of 59 ms paused every NBD guest until someone resumed it.
The Linux NBD driver never reconnects. A fleet of 1,600 hypervisors could not be patched.

## Options

None but the last was built. The others were rejected by reading.

| Option | Why not |
|---|---|
| A proxy that owns the sockets | A second copy and two more wake-ups for each request, and the proxy itself can never be upgraded |
| systemd's descriptor store | It has no place for a half-read request, and `strew local` has no systemd |
| Start the successor beside the gateway, and pass the sockets over a unix socket | Its start would leave the stall. But both need one RPC port and one name, the controller takes a second journal of a name for a crash, memory doubles, and each supervisor must follow a new PID |
| Pass the running requests, and repeat them | An NBD write has no tag, so it could take effect twice around another client's write |
| Leave the volumes in the journal, as after a crash | The successor reads up to 128 MiB of journal while the clients wait |
| **Drain, detach the volumes, and `exec` in place** | Chosen |

With `exec` there is no way back, so everything that can fail comes first. The installed binary runs once as a child, with the real
options and configuration, and must reach a leader. The flushes and the drain can be cancelled, and are if they stall.

## What was not obvious

- **A client may have stopped in the middle of a request or a reply.** Waiting for it would let one client block the upgrade, and closing it would fail
  its request. The socket's operations are interrupted instead, and the partial input and the unsent output are saved.
- **The name that a client gave may by now mean another volume.** The successor opens the export name that the session resolved to.
- **A client of an earlier start stays listed,** because nothing tells its reconnect from a further connection. That would have blocked the deletion
  of every volume with a TCP client. The successor continues the predecessor's start ID and report sequence.
- **Saved input is older than its new session.** A close may be hidden behind it, so the first write probes the client, as after a handoff.
- **The vhost-user holder must neither act nor end during the `exec`.** Its lifetime socket passes to the successor, which releases it by a byte once it has a holder of its own.
  The release was a flag in shared memory, whose layout two releases need not share.
- **A forwarded write that meets the `exec` has an unknown outcome,** which closes its client's connection at the other gateway. A review saw 5 in 75 reloads.
  The owner now waits until each write for which it has issued a token has been refused.
- **Cancelling an accept can close a connection that has just arrived.** The listeners interrupt it and keep its result.

TLS connections close. Their keys would have to be written to the state, and their clients have `reconnect-delay`.

## The stall

The floor is the start of the program, 40 ms, and about 8 round trips with 3 commits in etcd. Measured on 2 cores that the whole cluster of 12 machines
and the load shared, on a host with a load average of about 60. Half of the volumes used vhost-user. Each row has three reloads.

| Load | Longest write |
|---|---|
| 8 volumes, 3,000 requests of 4 KiB per second | 418, 462, 482 ms |
| 4 volumes, writes at depth 32 | 401, 423, 440 ms |
| 32 volumes, 2,000 requests per second, 1% of 1 MiB | 777, 785, 837 ms |

In the last run of each row, `exec` and the start took 130 to 165 ms, the view and the journal 40 to 325 ms, and the attach 130 to 160 ms. The flushes before the drain took up to 0.7 s,
during which requests ran. `python3 -m bench.stalls --cases reload_gateway` repeats the measurement.

Not measured: a large cluster, where the successor also loads a larger map while the clients wait. If that exceeds the second, the map can pass in the state too.

## Guests that a crash has paused

QEMU reports a closed connection as EIO, like lost data, and the resume service used to leave both paused. It kept a file of each guest's errors to tell them from ENOSPC.
But with `werror=stop` a retry is harmless: an error that lasts pauses the guest again before it sees anything. So the service retries every error of a Strew
volume once that volume accepts writes, a lasting EIO every 30 s, and the file is gone.
