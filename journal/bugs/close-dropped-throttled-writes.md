# DISC and a shutdown dropped writes that waited for the I/O limit

**Found by** an independent test of clients. At 1 MiB/s, 9 of 40 writes of 1 MiB before a `DISC` were neither stored nor answered.

**Cause.** One timeout of 30 s covered both the requests and the sending of their replies. A stopping process ends after 8 s anyway.

**Fix.** That timeout starts when the requests have ended, as they have their own. A stopping gateway admits the waiting requests at once: waiting for them would keep its other volumes unserved.

**Cost.** The requests that a gateway has already read exceed the limit at its shutdown.

The fix caused [a regression](closed-client-blocked-trims.md).

**Test:** `test_close_drops_writes_that_wait_for_the_io_limit.py`.
