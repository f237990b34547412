# A gateway without controllers acted on old state

**Found by** independent tests of storage and of clients.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| EIO for intact data after 5 fragments had moved | Only a controller refreshed the map | From the second failed poll on, a node relays the view. | `test_gateway_without_controllers_cannot_read_moved_fragments.py` |
| A plain name opened a deleted volume | The gateway resolved it from its own volumes | It first asks the leader through up to 3 nodes. | `test_plain_name_opens_deleted_volume.py` |
| An export had its size from before a resize | A forwarder answered from its route | It asks the owner. | `test_export_has_old_size_without_controllers.py` |
| A client that no controller knew reconnected to the next volume of its name | Only a listed client retires a name | The gateway binds the name to the volume until that client has closed its connections. | `test_client_reconnects_to_the_successor_of_its_deleted_volume.py` |
| A forwarder kept using an owner that was cut off and replaced | That owner never learns of its fence, and only its refusal started a lookup | A route without a successful request for 1 s is refreshed, and calls to a former owner end. | `test_forwarder_stays_with_replaced_owner.py` |

**Cost.** Without controllers, an open takes up to 3 s longer, and each poll of the view also calls one node.

**Still open.** The binding of a name is in memory, so it does not cover an unreported client whose gateway also restarts.
