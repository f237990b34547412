# `strew local start` could return before a gateway accepted clients

**Found by** one failure of `test_writes_of_every_kind_take_effect_once_at_another_owner` on an overloaded host: ECONNREFUSED right after the start. Seven further runs passed.

**Cause,** from reading: the command waits for the gateway's RPC port, which the gateway opened just before its NBD port. A preemption between the two leaves that gap.

**Fix.** The RPC port opens last. The gap is a few microseconds without load, so no test shows it.
