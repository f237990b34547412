# Assumptions about other software

The simulator models etcd, disks and sockets as we believe them to be, so it cannot find a wrong belief. This is a reading of
the code against each dependency's own source or documentation. Only rows that name a test were also run. No test ran on
Linux 6.1 itself.

## io_uring

Source: Debian's `linux-source-6.1` 6.1.197, the files named below.

| Assumption | Where | Result |
|---|---|---|
| The five setup flags exist and combine, and deferred work sets `IORING_SQ_TASKRUN`. | `io_uring/io_uring.c` | Holds |
| The nine opcodes, `IORING_RECVSEND_POLL_FIRST`, `IOSQE_CQE_SKIP_SUCCESS` and both worker registrations exist. | `opdef.c`, `net.c`, `uapi/linux/io_uring.h` | Holds |
| A negative result of a read or write is a fault of the device. | `rw.c`: `io_rw_should_reissue`, `io_rw_done` | **Wrong, fixed.** A nonblocking attempt that is refused in an interrupt or another thread is returned as `EAGAIN` or `EOPNOTSUPP`, and that failed the disk. These and `EINTR` are now repeated once on a worker thread. `TransientFailureTest` injects them. |
| Setting `O_DIRECT` after `open` keeps `O_DSYNC`, and io_uring sees both. | `fs/fcntl.c`, `rw.c`, `block/fops.c` | Holds |
| A socket operation with `IOSQE_ASYNC` does not block its worker. | `io_wq_submit_work` | Nearly always. If the socket becomes ready between the attempt and the poll, the worker repeats it blocking. A peer that stops reading during that very send holds one of `gateway.copy_threads` until its connection closes. [Avoided since](offloaded-socket-operation-could-wait.md). |
| A cancellation ends the operation. | `cancel.c`: `io_try_cancel` | It can miss an offloaded operation whose poll is not armed yet. The socket then stays open until the peer sends, reads or closes. The buffers belong to the ring until then. [Avoided since](offloaded-socket-operation-could-wait.md). |
| Writes to one disk run concurrently. | `io_prep_async_work` | Holds for block devices. Writes to one regular file that need a worker run one at a time. |

Opening a disk already called `fdatasync`. On a file system without `O_DIRECT`, a page whose writeback had failed could still
be read from the cache, so opening now also evicts the file's pages (`DeviceOpenTest`, which checks the
eviction, not a failed writeback).

## etcd

Source: tag v3.4.23. Strew uses ranges, transactions and compaction, and neither leases nor watches.

| Assumption | Where | Result |
|---|---|---|
| "no leader" means that a transaction was not proposed. | `v3rpc/interceptor.go`, `v3_server.go` | Holds. Its only other source is lease renewal. |
| Invalid-argument errors (size, operation count, duplicate key) precede the proposal. | `v3rpc/key.go`, `rpctypes/error.go`, `v3_server.go` | Holds |
| Any other error leaves the outcome unknown. | `apply.go` | Needed even for "database space exceeded": the transaction that crosses the quota is applied and then reported as failed. |
| The limit of 128 applies to comparisons and to changes separately. | `checkTxnRequest` | Holds |
| An absent key has `mod_revision` 0. | `applyCompare` | Holds |
| A page at a compacted or future revision is an error, never a partial result. | `mvcc/kvstore_txn.go` | Holds. Each page walks the index of the whole remaining range, so large pages matter. |
| The gateway accepts our client certificate and large responses. | `embed/serve.go` | Not after `etcdctl auth enable`, which makes it refuse certificates with a common name. Now documented. |

## NBD

Source: `doc/proto.md` of NetworkBlockDevice/nbd at d420410.

| Assumption | Result |
|---|---|
| Replies before `STARTTLS` in forced-TLS mode, and TLS 1.2 as the required version | Conform |
| Block sizes sent without a request, `FUA` on every command, `DF`, `FAST_ZERO`, `EOVERFLOW`, the order of closing after `DISC` | Conform |
| `NO_HOLE` reserves nothing. | Deviates from a MUST. A log-structured volume cannot reserve space; [nbd.md](../../docs/nbd.md) says so. |
| A gateway that shuts down never sends `ESHUTDOWN`. | Deviates from a SHOULD, so that clients resend instead of failing the request. |

## QEMU

Source: tag v7.2.22, `block/nbd.c`, `nbd/client.c` and `block/block-backend.c`.

| Assumption | Result |
|---|---|
| A closed connection, also within a reply's header, leads to a reconnect and a resend. An error reply does not. | Holds. A protocol violation ends the client for good. |
| An error chunk may have 1,000 bytes. | Holds |
| By default only `ENOSPC` pauses the guest. | Holds, for writes. Read errors are all reported. |
| Reads and writes stay within 32 MiB, and a block status may be shorter than requested. | Holds |

## OpenSSL

Source: the manual pages of 3.0.22 for `SSL_read`, `SSL_get_error`, `SSL_pending`, `SSL_key_update`, `SSL_CTX_set_mode` and
`SSL_CTX_use_psk_identity_hint`.

| Assumption | Result |
|---|---|
| `SSL_get_error` needs an empty error queue, and `SSL_shutdown` must not follow a fatal error. | Both are observed. |
| A read consumes control records until data or the end of the input, and leaves no whole record inside OpenSSL. | Holds with the defaults: automatic retry on, read-ahead off. |
| A key update is sent by the next write. | Holds. It exists only in TLS 1.3, so TLS 1.2 [needs a limit](tls-1.2-key-limit.md). |
| Returning 0 from the server's key callback refuses the identity. | Holds |
