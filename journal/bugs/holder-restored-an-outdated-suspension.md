# The holder restored an outdated suspension

**Found by** an independent test of migrations. A running guest's write hung after its gateway restarted in a migration.

**Cause.** The start of a migration [suspends the queues](vhost-source-replayed-old-writes.md) of an idle guest until it adds a request. The holder saved the suspension, but not the available index
at which it began. The next gateway took the current index, which included the new request.

**Fix.** The holder passes each queue's initial index in `SET_VRING_BASE`, and the gateway compares it at once. That also covers a first request that comes while no gateway runs.

**What remains.** By the code, the suspension returns if every queue's 16-bit index has wrapped to exactly its initial value. The next request, or the migration's end, clears it.

**Test.** `test_holder_restores_an_outdated_suspension.py`.
