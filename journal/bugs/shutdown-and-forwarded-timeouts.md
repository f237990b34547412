# Replies lost at a shutdown, and timeouts of forwarded writes

**Found by** independent tests of client histories and of guests.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| SIGTERM reset a connection before its replies arrived | The gateway closed once they were in its kernel, and the client's next request caused a reset | It waits up to 2 s for their acknowledgement. | `test_gateway_shutdown_drops_replies_over_tcp.py` |
| An idle forwarded connection's first write ignored `--wait-without-limit` | Its deadline was chosen before the owner's first reply | That reply and the refresh of idle routes update it. | `test_forwarded_write_times_out_although_volume_waits_without_limit.py` |
