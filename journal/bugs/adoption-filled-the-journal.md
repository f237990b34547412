# Adoptions without a controller stopped the recoverer's own volumes

**Found by** an independent test of the core. Four gateways died, and the controllers followed before the adoptions were recorded. Writes to the recoverer's own volume got ENOSPC on a nearly empty cluster.

**Cause.** An adoption copies the memtable into the recoverer's journal. Until it is recorded, the volume may write no chunks, so that part of the journal cannot be freed. It exceeded the journal's limit.

**Fix.** The limit grows by 2.5 times such memtables. The journal's share of the free space still bounds it.

**Test:** `test_adoption_in_a_control_outage_stops_attached_volumes.py`.
