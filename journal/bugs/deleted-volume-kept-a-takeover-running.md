# A deleted volume kept its takeover running

**Found by** a review of the takeover's memory bound, and reproduced in the simulator.

**Cause.** A takeover ended once each of its volumes had started its adoption. One that was deleted during its load never does. The takeover then kept its share of the memory for takeovers until the gateway restarted.

**Fix.** It also ends when the journal is decided and all loads have returned.

**Test.** `TakeoverTest.VolumeThatIsDeletedDuringItsTakeoverIsForgotten`.
