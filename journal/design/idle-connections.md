# Connections stay open

## Problem

A client closed a connection after 30 s without use, for each node and channel. On 60 machines, 80 reads after 33 idle seconds caused 49 TLS handshakes and
22 hedges, with a mean of 5.4 ms and a maximum of 49 ms. After 2 idle seconds they caused 0 and 1, with 1.15 ms and 10 ms. With Poisson arrivals, a gateway with 10 disk reads
per second finds 22% of its connections closed among 200 machines, and 74% among 1,000 (estimate). No small cluster shows it.

## Decision

| Question | Options | Choice |
|---|---|---|
| When to close | Never, or after an hour | An hour. At 10 reads per second and 1,000 machines, a node is unused for that long with a probability of e^-36. A gateway without volumes still frees its descriptors. |
| Dead peers | RPC keepalives, or TCP's | TCP's, which were already on: the kernel probes after 10 s and closes after 30 s. No thread wakes. |
| The receive buffers of the last burst, up to 256 KiB and as much for TLS, or 12 GB at 24,000 connections | A timer at each end that interrupts the receive, as NBD has, or one keepalive frame | The client sends one keepalive after 30 idle seconds, where it used to close. The server already answered keepalives. An end that receives one drops a large buffer. No frame type or timer is new. |
| The hedge timer | From the start of the read, or from the end of the handshake | From the end. A hedge that a handshake causes needs up to 8 more handshakes. |

The handshake with a paused or dead node never ends, so two bounds remain. The stall delay, at least 30 ms, still counts from the start of the read. And a disk that has
missed a read is hedged without regard to handshakes. So only the reads that start before the first miss wait for the stall delay.

The echoes that keep the standby connections of repair open took their interval from the idle timeout. They also reopen a connection after a restart,
so they keep their 22.5 s as a constant of their own.

## Measured

On a busy host:

- The same 80 reads after 33 idle seconds cause 0 handshakes and 0 hedges.
- An RPC server with 16,000 idle TLS connections, each after one request of 4 KiB, grew from 17 MiB to 456 MiB with glibc's allocator: 28 KiB each, or 660 MiB at 24,000.
  The host's hard limit of 20,000 descriptors did not allow a run with 24,000.
