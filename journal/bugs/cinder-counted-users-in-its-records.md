# Cinder left hosts attached, and detached hosts that were in use

**Found by** independent model-run tests, with Debian's Cinder.

**Symptom.**

- After two concurrent detaches on one host, the host still wrote, and the volume could not be deleted.
- A detach removed the subsystem that a concurrent attach had just returned.
- The end of a temporary connection detached a running guest of the same host.
- After an update of an attachment with another host and its deletion, the first host still wrote.
- An attach that failed after its commit made the volume undeletable.

**Cause.** `terminate_connection` counted Cinder's records of the host. Cinder stores a connector and removes a record only after the driver's call, without a lock.
It overwrites a connector without a call, and has no record of a temporary or failed connection.

**Fix.** An attachment has a set of users, and the commit that removes the last one detaches the host. The driver gives each connection a random user, and writes that to
the connector, which Cinder stores afterwards. The connector also lists the users that the records referenced before, so an overwritten one is recognized.
A failed attach removes its user. A deletion, revert or unmanage removes the driver's users that no record references.

**Options that failed.**

| Option | Why not |
|---|---|
| A lock in the driver | Cinder changes its records outside the driver's calls. |
| The attachment's or the instance's ID as the user | The driver is told neither. Two guests of a host can have equal connectors. |
| Removing every unreferenced user at each detach | It cannot be told from that of an attach in progress, or of an upload to an image. |

**Cost.** One more request and one query for each attach, detach and deletion. The driver needs cluster version 2. A failed attach takes up to twice `strew_api_timeout`.

**What remains.** Attachments of the previous driver share the user `default`, so two concurrent detaches of those still leave the host attached.

**A regression of this fix**, found by an independent model-run review. A repeated `os-initialize_connection` added a user that no record stores. A detach or forced detach
then removed only that user, or only the record's, and the host still wrote to an `available` volume. Now a host's other users end with the user of its last record.
`terminate_connection` cannot tell a detach after a refresh from the end of a temporary connection, so it notes the host in the admin metadata, and `remove_export` detaches it.
`remove_export` cannot decide alone: Cinder calls it before the record is removed, names no record, and also calls it after a failed attach or an upload.
Leaving every detach to `remove_export` would make a repeated `os-terminate_connection` harmless, but a single one would no longer stop the host's writes.

A temporary connection still detaches a guest that `os-attach` attached. One case keeps access: a refresh made while another attachment is reserved looks like that attachment's
connection, and outlasts the deletion of the host's attachment if the reservation still exists then. A forced detach removes it.

**Tests.** `test_cinder_races.py` orders the calls with a proxy. `test_attachment_ends_with_its_last_user`.

[Three further defects](cinder-detached-the-wrong-host.md) were fixed afterwards.
