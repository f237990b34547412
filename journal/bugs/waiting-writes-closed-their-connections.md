# Waiting writes blocked trims, outlasted their timeout, or closed their connections

**Found by** independent tests of 0.3.0, and listed as known issues.

| Effect | Cause | Fix |
|---|---|---|
| On a full cluster, a connection's trims got no reply | Writes that waited for space had used all bytes of the probe. | A write waits for space before its position, so before its probe. |
| A forwarded write outlasted its timeout | Any forwarded success postponed it, trims too. | [One deadline](../design/write-order.md) |
| A trim closed the connection of an overlapping write | A cancelled write's outcome was unknown. | The trim interrupts it only while no part is being submitted. The parts that have not started are repeated. |
| An owner's reload closed a forwarder's connection | The reload had stopped waiting for an old token, and the write was then sent to the exiting process. | The forwarder confirms a token that is 125 ms old before it sends. Renewals keep the reload waiting for a write in transit. |

**What remains.** A cluster that fills and empties repeatedly while none of a connection's requests is answered can still use up the probe's 4 bytes.

**Test.** `FullClusterOrderTest`, `test_waiting_tcp_write_blocks_trims.py`, `test_trim_closes_the_connection_of_a_forwarded_write.py` and `test_reload_of_the_owner_closes_a_forwarded_connection.py`.
