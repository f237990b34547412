# A guest's late write replaced a write after its reconnect

**Found by** an independent check of client histories. It was [thought to have no fix](abandoned-write-behind-unsent-data.md), because an older connection that is still open looks like a second writer.
A later review saw that this holds only while several connections may write. A guest has one.

**Fix.** An export name with `+exclusive` has no multi-conn flag. Its session gets a generation from the owner, and a position for a non-empty write excludes all lower generations.
An open alone excludes nothing, so a migration can be cancelled. `volume xml` and `guest_export_name` have the suffix once cluster version 2 is active, since older gateways refuse it.

The first version excluded only later positions. An independent test showed that a write which was already running still counted as concurrent, since its connection was open. It is now waited for.

The generations are in the [writer history](reload-dropped-writes-before-a-disconnect.md), so they outlast a handoff and a reload. A takeover starts a new random interval, which excludes all earlier sessions.

| Rejected | Why |
|---|---|
| A journal record at each connection's first write | It is a format change, and saves only the reconnect of a guest whose gateway forwards during a takeover. |
| The epoch as the generation's high part | Two recoverers use the same epoch, and an owner whose release has committed still answers. |
| Exempting a connection that has never written | Its first write may be the late one. |

**Cost.** A further round trip at the open of a forwarded connection. After a takeover, a guest on a forwarding gateway reconnects once, and so does a migration's destination if its source has reconnected meanwhile.
Without a `reconnect-delay`, as under libvirt 9.0, such a guest is paused until the service resumes it.

**What remains.** Names without the suffix, a client that was presumed dead and reconnects, and a connection that a proxy opens late. They need a fence.

**Test.** `ExclusiveSessionTest`, `WriterHistoryTest` and `test_late_write_of_a_guest_does_not_replace_a_write_after_its_reconnect`. The guests of `test_qemu_guest.py` reconnect, migrate and are resumed with such names.
