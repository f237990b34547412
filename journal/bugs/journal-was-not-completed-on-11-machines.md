# A returned node got no journal slices while another machine was down

**Found by** an independent test of the core. On 12 machines, a write kept its 10 slices although 11 machines were up again, and was unreadable with 4 down.

**Cause.** Incomplete batches were rewritten only to a lane with 12 healthy members.

**Fix.** They are also rewritten if the lane has more healthy members than they have slices. Every batch is incomplete in that state, so the search runs once per second.

An independent test of the fix showed that it counted slices on stopped nodes, so it missed overlapping outages. It now counts them as status does.

**Test:** `test_journal_is_not_completed_while_one_machine_is_down.py`.
