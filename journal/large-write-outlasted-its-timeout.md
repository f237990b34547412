# A large write outlasted `gateway.write_timeout`

**Found by** an independent test of the operator's procedures. With 2 of 12 machines dropping large packets and a third stopped, a write of 4 MiB failed after 68 s instead of 20.

**Cause.** So that overload fails no write, the chunk write had no deadline at all, and ended only with the timeouts of its own attempts.

**Fix.** It now has the rule of the journal's queue: it waits beyond its deadline only while other large writes of its gateway succeed.

**Cost.** One more task and timer per large write. **Test:** `test_large_write_exceeds_write_timeout.py`.
