# A gateway closed new connections as it resumed from a pause

**Found by** the full test suite: `test_guest_sees_no_error_when_its_gateway_restarts_or_holds_old_writes` failed once, after a pause of two minutes. The gateway's counters showed four new sessions that ended at once.
The first guess, a timeout in the test's set-up, was wrong.

**Cause.** The gateway had not yet learned of the takeover, so it opened the sessions on its own stale attachment, and ended them with its journal. A client that does not reconnect, such as `nbdcopy`, fails.

**Fix.** While its lease is expired, a gateway asks its lanes before it opens a local session, and goes to the new owner if they are fenced.

**Cost.** An open on a gateway that reaches fewer than 8 machines takes 1 s longer.

**Test.** `test_resumed_gateway_closes_new_connections.py`.
