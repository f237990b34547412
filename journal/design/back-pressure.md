# Back-pressure

## The problem

With 40,000 connected volumes, a simultaneous read from all of them once made a gateway close every connection, and
simultaneous writes timed out. Each connection had a limit, but the gateway had none.

`bench.many_volumes --bursts --gateways 2 --volumes 20000` on four cores of a loaded host reproduces both. The counters
show three causes:

- The loop took every request that had arrived before it polled again. It did not run its timers for over 4 s
  (`gateway.pause_detected`), so its lease expired and the controller gave its journal away.
- A read of 128 KiB from a fragmented volume is up to 32 fragment reads. Nodes refused 470,000 of them, and the retries
  and reconstructions prolonged the overload.
- Flushes of 10,000 small memtables drain about 700 writes per second. A write's 20 s began when it was read, so the
  last ones in the queue failed although the journal was making progress.

## Options

| Option | Verdict |
|---|---|
| A limit per loop iteration | Keeps timers timely, but bounds neither the nodes' queues nor the wait for the journal. Not built. |
| A limit inside the session, after the payload is read | No request would delay its own connection, but memory stays unbounded. Not built. |
| One FIFO budget, taken before the payload is read | Writes on a full cluster would hold it for 20 s and stop all reads. Not built. |
| Budgets per direction, with permits that expire after 1 to 2 s | 2,102 writes still failed instead of 7,911: expiry admitted them faster than flushes drained them. At 64 MiB nodes still refused 196,000 reads. |
| The same at 32 MiB, with expiry only while no old request succeeds | Chosen. |

A connection's first request has its own budget, so that one blocked volume with a deep queue cannot delay light clients.
A volume whose rate limit is delaying requests takes no permits: its load is bounded already, and it could hold them all.

| Burst from every volume, one run each | Before | After |
|---|---|---|
| Four writes of 32 KiB | 59,745 of 80,000 failed | No error, 45 s |
| One read of 128 KiB | 12,253 failed; 5 pauses of over 4 s | No error, 18 s |
| 32 reads of 4 KiB | A journal was fenced, and 10,000 connections closed | No error, 33 s |
| Resident memory of both gateways | 4.6 GiB | 1.6 GiB |

The times include opening the connections. After the change no read waited for a lease, and no node refused a request.

Permits were later moved behind the payload, and memory got a bound of its own ([slow clients](slow-clients.md)). Forwarded requests are limited by the gateway
that received them, and not by the owner.

## The buffer of an idle connection

The last receive of a burst waits with that burst's buffer of up to 256 KiB, and cancelling a receive could lose bytes.
Always waiting with a small buffer would cost a busy connection a second receive per batch. So after 1 to 2 s without input
the receive is interrupted, which the kernel either does before any byte is copied or not at all, and is repeated with 4 KiB.
