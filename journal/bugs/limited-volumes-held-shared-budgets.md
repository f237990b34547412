# Rate-limited and stalled volumes held the budgets of all others

**Found by** independent model-run tests of 0.3.0. Another volume's requests waited for 14 to 29 s at health `ok`.

| Cause | Fix |
|---|---|
| Nothing wrote `VolumeShare::used_bytes` since 0.2.0, so the share per volume never bound, and `get_sibling_bytes` underflowed. No test made that limit bind. | `set_usage` maintains and asserts it. |
| A request took its permit before its session knew that it was throttled, and kept it until it expired after 1 to 2 s. The next one then did the same. | A session releases its requests' permits when one begins to wait for the limit. |
| A request reserved its memory before it waited for the limit. 50 limited volumes filled the budget, each within its share. | Once a quarter of the budget is in use, a request waits for the limit first. |
| A write needed a sixteenth of the budget *free*, which overdue reads never left. | The reserve for reads bounds what *writes* hold. |

**Options that were not built.** Always waiting for the limit first would make a forwarder's reservations serial, at one round trip each, and would leave a `DISC` unread behind
writes that today are received at once. A separate budget for limited volumes would let a slow one starve a fast one. A flag per volume instead of per session leaves the first request of each
forwarded volume holding its permit, because only the reservation's reply tells of the delay.

**What remains.** A request that is as large as the unread replies of stalled clients still waits for their eviction, at about 30 clients in 2 s, and status does not show that wait.

**Tests.** `RequestMemoryTest`, and `test_many_limited_volumes_hold_neither_the_memory_nor_the_permits_of_another`.
