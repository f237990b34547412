# Slow clients

## The problem

Four resources could be held by a party that was not making progress. `tests/system/test_slow_clients.py` reproduces each. The
figures are from single runs on a busy machine.

| Case | 0.1.0 | Now |
|---|---|---|
| 20 connections stop inside a 32 MiB payload | Another volume's write had not finished after 15 s | It finishes, and nobody is disconnected |
| 80 connections request 3 x 32 MiB and never read | 5.6 GiB resident | 1.3 GiB, and 323 MiB 3 s after they close. A 32 MiB read behind them took 6.4 s. |
| 200 idle connections to each API | `volume list` fails | It works |
| Standard error is a full pipe | The gateway stops at its next log line | It serves |
| A TCP client dies during a reply | Still connected after 50 s | Closed after 30 s |

## NBD memory

Admission permits bounded both the cluster's load and the memory, so they were taken before the payload arrived. They now bound
only the load, and are taken after it. Memory needed its own bound:

| Option | Verdict |
|---|---|
| One FIFO semaphore | Stalled clients take all of it, which is the same defect. Not built. |
| Streaming requests in pieces | A stalled client would hold one piece. But a simple reply cannot report an error after its first byte, and enough clients still fill any bound. Not built. |
| A fixed timeout per payload | Disconnects a paused VM that harms nobody, and livelocks many clients on one slow link. Not built. |
| A connection may hold a quarter of what is free; stalled ones are evicted only while another waits | Chosen. |

Progress is measured per MiB, so a client at 10 MiB/s is never evicted. Requests that the cluster or a rate limit delays are not evicted
either: about 16 such connections with 64 MiB each make others' 32 MiB requests wait, although not their small ones. The receive buffer of each
connection, up to 256 KiB, is outside the bound.

mimalloc never returns pages of the huge-page heap, and letting it decommit would bring back the [page fault stalls](../measurements/stalls.md).
So after a peak above 128 MiB has ended, the heap's thread allocates the free space, discards its pages, and frees it again. Those pages
are not prefaulted a second time.

That margin was thin: a later build kept 529 to 638 MiB in three runs, and failed the test. `/proc/PID/pagemap` showed two causes. About 14
segments of 32 MiB still belonged to a thread, where the heap's thread cannot allocate. And each discarded segment kept 8 MiB instead of 2,
because alignment padded the allocations. The gateway's thread now first empties its block cache and collects its empty pages, and the
allocations are unpadded: 298 to 329 MiB remain.

## Idle connections

A client could hold all 16,384 connections of a gateway thread. An idle timeout would disconnect idle guests, and a fixed limit per volume would refuse clients of
a gateway that has free slots. The peer's address is no group either, since all guests of a hypervisor share it. So only at the limit, the volume with the most
connections loses its newest.

## One bound per process

Refusing work by the resident size would bound everything, but it would refuse reconnects because of pages that the allocator keeps. `gateway.memory` is therefore divided
among the budgets that already exist. A controller's responses were outside any budget, at up to 64 MiB for each connection. Their size is unknown until they are
built, so they cannot wait for credit. They are charged afterwards, until they are sent, and later requests are refused.

## The API

httplib gives each connection a thread from its first byte. More threads only raise the number of connections needed, and
`TCP_DEFER_ACCEPT` is defeated by one byte. The sockets and TLS therefore moved to an event loop, and httplib parses complete
requests from memory. That loop has its own thread, so that handshakes of unauthenticated clients cannot delay the leader's lease.

## Logging

`O_NONBLOCK` would change the descriptor for every process that shares it, and does nothing for a slow file. A thread with a
bounded queue covers both. The cost is that a crash can lose the lines of its last moment.

## Dead peers

`TCP_USER_TIMEOUT` has the 30 s that keepalive already had. A shorter one would disconnect the Linux NBD driver, which never reconnects,
in a short network fault. The kernel applies it to a closed receive window too, so a live client that reads nothing for 30 s is disconnected.

Closing the connection was not enough once clients were recorded until they disconnect: the dead client then blocked `volume delete` for good.
Such a client is now marked unreachable. It still blocks a rollback, under which it could write again, but not a deletion.
