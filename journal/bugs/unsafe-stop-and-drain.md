# An unsafe stop and an impossible drain were approved

**Found by** independent tests of the operator's commands and of repair.

**Symptom.** `machine check-stop` succeeded while a gateway could use only 10 machines, and writes then failed. On 12 machines at
57% usage, a drain was accepted and never ended.

**Cause.** The first relied on health, which objects only below 10 machines. The second summed all free space, although a machine
holds one fragment of a stripe.

**Fix.** Gateways report the members of their lane that do not answer. Those, and machines whose link probes fail, are objections.
A machine's space counts only up to a twelfth of the data.

**Cost.** A stop is refused while any gateway misses a member of its lane.

**Rejected and remaining.** The first version counted unhealthy members, a mark that expires after 1 s, and failed the test with a
partition. The drain's check ignores rack limits.

**Tests.** `status/test_check_stop_ignores_unreachable_machines.py`,
`membership/test_drain_without_space_is_accepted_and_never_ends.py`.
