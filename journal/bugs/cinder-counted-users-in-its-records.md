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
`os-force_detach` and a *repeated* `os-terminate_connection` reach the driver as the same call, so the latter still detaches a host's only guest.

**Tests.** `test_cinder_races.py` orders the calls with a proxy. `test_attachment_ends_with_its_last_user`.
