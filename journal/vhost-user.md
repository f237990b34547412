# vhost-user-blk

The NBD socket was 41% of a gateway's time for a large read, and QEMU copies each request as well. With vhost-user the gateway
reads the guest's rings itself.

## Recording the pending requests

After a crash, QEMU restarts a queue at the used index. That is right only if requests completed in order. Otherwise it repeats
completed requests, whose descriptors the guest has reused, and loses others.

| Option | Result |
|---|---|
| Complete in order | No state. But each read waits for all earlier writes, and forever without a write quorum. |
| The protocol's inflight region | The plan. QEMU 7.2 keeps it across a reconnect, but does not migrate it, and lets a migration finish while the back end is dead. That is the likely case: the drain blocks without a quorum, and an operator restarts the gateway. |
| The next available index in `avail_event` | The field exists only if the driver accepts `EVENT_IDX`, and firmware may have other data there. |
| Tagged entries beyond the used index | Chosen. |

With N requests outstanding, the N entries after the used index belong to the device, and the driver does not read them. Taking a
request writes its head there, with a tag as its length. Completing it swaps it to the front, and replaces the tag by the length.
The record is guest memory, so it migrates, and needs no message. It relies on drivers zeroing a new ring, as virtio requires.

Two steps are not atomic. During a swap the first entry holds both 16-bit heads. Between the loss of the tag and the increment
of the index, `NO_NOTIFY` is set, and one 32-bit store clears it and increments the index. That use of the flag rules out `EVENT_IDX`.
Interrupts are batched in the event loop instead; what `EVENT_IDX` would save is not measured. The order of submission is lost,
which virtio-blk does not promise.

`VirtqueueTest` crashes 20,000 times after a random store. A guest test kills the source's gateway during the drain, after reads
have overtaken a blocked write.

## Other decisions

- **A session is reopened inside the connection.** QEMU's main loop blocks on every reply, and a close during the drain would end
  it early. So the handshake needs no cluster, and only a fence, a rollback or a deletion closes the socket.
  QEMU 7.2 also stops reconnecting after a close in mid-handshake: with a mock that closed after `GET_FEATURES`, the guest completed
  no write in 15 s on the restarted gateway. A gateway that crashes at that moment has the same effect.
- **Local writes have no timeout.** The first version repeated a write after each refusal. A refused write may still take effect, so
  a guest could read it, overwrite it, and see it return. No test hit this. Forwarded writes are still repeated.
- **Registration files name the sockets.** The protocol has no export name. A socket for every volume on every hypervisor does not
  scale, and sockets made by RPC would be lost in a restart.
- **Only sealed memory is mapped.** Otherwise one QEMU process could truncate its file and kill the gateway of all guests with SIGBUS.
- **A resize replaces the session**, whose size is fixed. The owner's record is checked each second. Asking the leader that often
  would cost it one call per guest and second.
- **Large requests run in pieces of 4 MiB.** `SIZE_MAX` binds only drivers that accept it.

## Wrong guesses

- A migration with `downtime-limit` 0 does converge: a guest that waits for its disk dirties no page. The dirty-log test now lowers
  the bandwidth once most pages have been sent.
  Without the marks for data pages, the destination then has wrong data in its page cache, and the test fails.
