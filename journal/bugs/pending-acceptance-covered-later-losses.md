# A pending acceptance covered later losses

**Found by** a review of the [binding of commands](late-commands.md).

**Symptom.** A `loss accept` or `loss revert` that was delayed, for example by an election, also gave up data whose loss was found in the meantime. A delayed machine request
acted on whichever machine had the name by then.

**Cause.** The binding held only a volume and a snapshot.

**Fix.** It also holds the machine's ID, the catalog's cursor, and the journals that need an operator. A volume stores the cursor at which its loss last grew. A request
that would cover anything newer changes nothing, and returns 409.

**Rejected.** Comparing the loss record's revision would also refuse an acceptance after the loss has shrunk.

**Cost.** An acceptance that races with an audit must be repeated.

**Limit.** The request does not say what an earlier `loss list` showed, so it covers the losses that exist when the leader first sees it.

**Tests.** In `CommandTest`: `AcceptanceDoesNotCoverALaterLoss`, `RevertDoesNotCoverAJournalThatIsBlockedLater`, `MachineRequestFollowsItsMachineThroughARename`.
