# An intact disk failed to open because of a chance checksum

**Found by** seed 91007350 of the simulator at df37df9. Health never returned to `ok`.

**Wrong guess.** Status said that disk 5 had the UUID of disk 13, so the rule against copied disks was suspected. That was only the first reason, from the moment when two machines
exchanged their disks. The node that received disk 5 logged `cannot load the catalog: the region at sector 8 is damaged after 14 sectors`, although the run had only power losses.

**Cause.** A debugger showed 14 whole commits, 2 sectors of an earlier use of the region, and zeros. A unit with the right checksum but the wrong nonce counted as damaged. The checksum is seeded with
the nonce and the unit's index, and with nonce `0x60b5b98a6cc87020` that of an all-zero unit 182 is zero. Each unwritten unit has this chance of 2^-32. By calculation, an open that scans 4 MiB
beyond the end of a log or a lane segment fails once in 500,000 times. It then loses the whole disk, or its lanes.

**Fix.** Commits are whole sectors, so a sector in which no unit has the nonce is unwritten.

**Cost.** Damage that changes exactly the 8 nonces of the last commit's only sector now looks like a lost write. Any damage that also changed its payloads already did.

**Test.** `CommitFormatTest.UnwrittenUnitWhoseChecksumMatchesByChanceIsNoDamage`
