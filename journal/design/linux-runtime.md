# The io_uring runtime and the etcd client

Figures are from a 32-core VM whose load average was 50 to 75 because of other work. They show orders of magnitude.

## Cancellation is destruction, but the kernel keeps pointers

A coroutine may be destroyed at any `co_await`, while the kernel still reads its iovecs and writes its buffers.

| Option | Verdict |
|---|---|
| Operation in the coroutine frame, synchronous cancel in the destructor | No allocation, but a disk write cannot be cancelled, so a hung disk would block the loop. Not built. |
| epoll readiness and plain system calls | Nothing to cancel, but one call per socket per iteration, and disks need io_uring anyway. Not built. |
| Operation on the heap, handed to the ring when its coroutine dies | Chosen. One allocation per operation. |

The operation also shares ownership of its descriptor. Entries are submitted only at the end of an iteration, so a socket
that is closed and a new one that gets the same number could otherwise receive the old one's queued send.

## A killed process does not release its port at once

One would expect that all is free when `waitpid` returns. The kernel tears a ring down asynchronously, and a pending
accept holds the listener. In 15 kills, the successor's first `bind` failed 14 times, and succeeded after 5 to 18 ms with
retries every 5 ms. So `listen` and the device lock retry for 2 s.

The lock is `flock`, which belongs to the open file description, and not a POSIX record lock, which is released when the
process exits. The delay is useful here: the successor cannot open the disk while a write of its predecessor is in flight.

## Disks

| 4 KiB at depth 1 | Write | Read |
|---|---|---|
| tmpfs, inline | 1.7 us (3.8 us into a hole) | 1.1 us |
| Loop device on tmpfs, through the ring | 41 to 61 us | 16 us |
| File on the VM's disk, through the ring | 1.1 to 1.4 ms | 73 us |

On tmpfs io_uring hands each request to a worker thread, so those files are copied inline, and a device yields to the
loop after 1 MiB. `fstatfs` reports tmpfs for device nodes in `/dev` too, so only regular files qualify.

All files of a ring share one bounded pool of kernel workers, which a hung disk could fill. Each device is limited to 64
operations in the kernel, cancelled ones included, and raises the pool's limit by 64. This is by construction: the tests
inject hangs above the kernel, and no really hung device has been tried.

A 200 us timer fires 33 us late at the median and 575 us late at p99, which is fine enough for a throttle with 1 ms of burst.

## etcd

libcurl's multi interface on the ring would need no threads, but would parse megabytes of JSON on the loop. Each request
runs on a short-lived thread instead, with a pool of kept-alive connections.

A commit must not be sent twice: the copy would fail its precondition and report "nothing was changed" for a transaction
that committed. Failing over only on connection errors is not enough, because libcurl itself repeats a request when a
reused connection closes without a response. A fresh connection per commit would avoid that, at one `TIME_WAIT` socket
each. The client instead counts transmissions in `CURLOPT_PREREQFUNCTION` and aborts the second. A count of zero also
proves that failing over is safe.

etcd's own compaction counts revisions or hours, but a transaction here is 300 bytes or 1 MiB, and an operator can forget
the option. The store compacts by the bytes that it has committed.
