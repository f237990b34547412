# A bad export name or idle connections disturbed other volumes

**Found by** an independent test of access and limits.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A Latin-1 export name blocked other opens for 45 s | A controller closes a connection over a string that is not UTF-8, and the gateway repeated the call | The gateway validates the name first. | `test_latin1_export_name_blocks_opens_of_other_volumes.py` |
| SIGUSR1 aborted a gateway at its descriptor limit | Each wait for a signal needs a new signalfd | Without one, every role polls with `sigtimedwait`. | `test_sigusr1_aborts_gateway_at_descriptor_limit.py` |
| Idle connections made other volumes' requests fail | They took the descriptors of the connections to nodes | NBD gets at most half of the limit, where eviction starts. A vhost-user socket has at most 64 connections. | `test_idle_connections_at_descriptor_limit_fail_reads_of_other_volumes.py` |

**Cost.** The full 16,384 connections of a thread need a descriptor limit of twice that.
