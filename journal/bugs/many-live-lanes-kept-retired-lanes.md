# A disk with over 2,048 live lanes freed no retired lane

**Found by** a comparison of the documented limits with the code.

**Symptom.** With 4,996 live lanes, a disk kept the slices of 3 retired ones, and accepted further appends to them.

**Cause.** The lane floor was one catalog record, which must fit in one commit. A larger floor was ignored.

**Fix.** A floor is split into records of 2,048 lanes. Each raises the floor only to the first lane of the next, so a crash between two retires no live lane.
A higher limit would not have sufficed: a commit holds about 3,950 lanes.

**Cost.** A new [record type](../../docs/formats/disk.md#catalog), which only such a disk writes.

**Tests.** `LaneTest.LanesAreRetiredDurablyAmongThousandsOfLiveLanes`, and `CatalogRecordTest.SnapshotKeepsALargeLaneFloorAndNoPrefixRetiresALiveLane` for the format.
