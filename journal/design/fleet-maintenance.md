# Maintenance of racks and hypervisors

## The problem

Only one machine could be in maintenance, so 200 reboots of 6 minutes took 20 hours. One crashed hypervisor of 1,600 made health `degraded`, which refused every
`machine maintain`, and each hypervisor that was shut down raised a critical alert.

## How many machines at once

| Option | Spare machines for writes | Rounds for 200 machines |
|---|---|---|
| One machine | 1 | 200 |
| Any set that shares no stripe | 1 | About 200: machine sets are built so that all pairs of machines share some |
| **A rack** | 0 | The number of racks |

A rack leaves exactly the 10 fragments that a write needs. That is the state after a rack's power loss, which the cluster must survive anyway, and the operator
can still choose the loop for single machines. The check counts nothing by itself: health is `ok` only if no range exceeds the rack limit. It adds that the limit is in force at all,
the lanes of gateways without volumes, and the copies of the control state, which the limit does not cover.

A rack has no record. Its maintenance is that of its machines, so `machine resume` and the alerts work as before, and a relabelled machine needs no rule. A rack can have more machines than a transaction
has changes, so they are staged before the command's own record.

A rack in maintenance used to count toward a mass silence, which would have suspended the repair of every other failure for the whole loop. It no longer counts.

## An absent hypervisor

Health could have become `ok` once the volumes are taken over. But guests may still be waiting at a gateway that has crashed, and status should say so. So health
stays `degraded`, the stop check ignores that one cause, and `gateway maintain` declares that nobody waits. The critical alert is now for volumes that nobody has taken over.
