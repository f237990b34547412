# Large failures with real gateways on separate machines

## Questions

On one host a killed process keeps its unsynced writes, and its peers get a reset at once. So only separate machines can answer these:

1. Do clients see an error or a wrong block when a rack of 3 machines loses power, or while a whole machine is rebuilt and GC runs?
2. Is every acknowledged write there after a power cut that drops the unsynced writes of all nodes and of etcd?

The smallest cluster for both has 8 racks of 3 machines, so that one rack holds at most 2 fragments of a stripe.
