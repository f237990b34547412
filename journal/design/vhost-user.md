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
request writes its ID there, with a tag as its length. The ID is the head below a 20-bit sequence number. Completing it swaps it to the front, and
replaces the tag by the length and the ID by the head.
The record is guest memory, so it migrates, and needs no message. It relies on drivers zeroing a new ring, as virtio requires.

A completion is not atomic. During a swap the first entry holds both IDs. While it has no tag, `NO_NOTIFY` is set, and one 32-bit store clears
that and increments the index. That use of the flag rules out `EVENT_IDX`. Interrupts are batched in the event loop instead; what `EVENT_IDX`
would save is not measured.

The first version stored only heads, so the swaps lost the order of submission, which the inflight region would have kept. A successor now sorts
the IDs. A blocked write can be overtaken by more reads than 20 bits count, so at the limit the pending requests are renumbered, oldest first.

`VirtqueueTest` crashes 20,000 times after a random store. A guest test kills the source's gateway during the drain, after reads
have overtaken a blocked write.

## Other decisions

- **The end of a session closes the connection.** At first the gateway opened a new session and repeated the requests itself. Once the NBD fault
  tests ran over vhost-user, `test_write_buffered_at_a_stalled_gateway_*` failed: a paused gateway executed its write after a newer one from
  another gateway. I had expected the random faults to fail too, and their three seeds passed. Now only a client that reconnects has requests repeated,
  as over NBD. That costs a guest QEMU's reconnect delay of 1 s. The close waits for a pause in the messages.
  QEMU 7.2 stops reconnecting after a close in mid-handshake: with a mock that closed after `GET_FEATURES`, the guest completed
  no write in 15 s on the restarted gateway. A gateway that crashes at that moment has the same effect.
- **Local writes have no timeout.** The first version repeated a write after each refusal. A refused write may still take effect, so
  a guest could read it, overwrite it, and see it return. No test hit this. Forwarded writes are still repeated.
- **Registration files name the sockets.** The protocol has no export name. A socket for every volume on every hypervisor does not
  scale, and sockets made by RPC would be lost in a restart.
- **Only sealed memory is mapped.** Otherwise one QEMU process could truncate its file and kill the gateway of all guests with SIGBUS.
- **A resize replaces the session**, whose size is fixed, once no request is running. The owner's record is checked each second. Asking the leader that often
  would cost it one call per guest and second.
- **Large requests run in pieces of 4 MiB.** `SIZE_MAX` binds only drivers that accept it.

## Running the fault tests

The tests have four kinds of NBD client. Giving each a virtio driver would have changed every test. One bridge that serves NBD and drives a virtio
queue leaves them as they are. It never reconnects, so the replay after a crash is covered only by `VirtqueueTest` and the guest tests.

They found two more defects. A restarted gateway reported that it was ready 200 ms before its vhost sockets listened. And each refused attempt of
a forwarded write fired `StrewWritesRefused`, although the guest only waited.

## Against NBD

Processor time of the gateway's main thread per request, from `strew_load` on 2 volumes, 12 nodes and one gateway, in two alternating runs of 3 s.
The host was busy, so these are no benchmark results.

| Request | NBD, us | vhost-user, us | The largest part of the frontend in the profile |
|---|---|---|---|
| 4 KiB read, depth 32 | 17, 18 | 16, 17 | The copy, 7% |
| 4 KiB write, depth 32 | 24, 30 | 24, 30 | The copy, 4% |
| 4 KiB read, depth 1 | 117, 111 | 80, 102 | The interrupt, 17% |
| 1 MiB write | 1,200, 1,377 | 1,134, 1,271 | The copy, 20% |
| 1 MiB read | 1,243, 1,301 | 1,079, 1,088 | The copy, 21% |
| 1 MiB read, copied on the bulk thread | 1,174, 1,071 | 779, 760 | |

Small requests cost the same on both, because NBD batches its socket calls; their time is in the requests to the nodes. Large ones gained less than
expected, because NBD already moves large copies to kernel threads while vhost-user copied on the event loop. Reads of 256 KiB or more are now
copied on the bulk thread, which leaves the total over all threads at about 1,040 us. Writes are not: encoding already loads that thread as much as the main one.

## Wrong guesses

- A migration with `downtime-limit` 0 does converge: a guest that waits for its disk dirties no page. The dirty-log test now lowers
  the bandwidth once most pages have been sent.
  Without the marks for data pages, the destination then has wrong data in its page cache, and the test fails.

## The used ring's flags

The log state and the tag generation were first in the upper 15 bits of the used ring's flags. Linux ignores those, but virtio requires 0 or 1, and a driver
that compares the field with 0 would never kick. They are now in `avail_event`, which is unused without `EVENT_IDX`. That field is not stored together with the index,
which the crash tests, with a crash after each store, show to be harmless. A successor combines both fields, so it continues the requests of 0.2.0.
