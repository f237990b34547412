# Status stated assumptions as facts

## Free space

With 3 of 16 machines drained, status said "74% used" 319 MiB before ENOSPC, so `StrewSpaceLow`, at 80%, could hardly fire. Capacity was the sum
over all disks that had not failed.

Leaving out the drained disks fixes that case only. The same error arises with silent disks, a reduced weight, the reserves, and a machine or rack
with more free space than the others can match, since a stripe has one fragment on a machine. So `free_bytes` is a figure of its own: 12 times the
largest x for which the machines, each counted up to x and each rack up to 2x, sum to 12x. It assumes that the ring gives each disk its share,
which is not so between adding a disk and the end of the rebalance. `tests/system/test_space_alert.py` compares it with what can then be written.

## Unknown and partial figures

The leader counts what it does not know as damaged, which is right for `check-stop`. But the page printed the result as a fact: "0 more failures"
after each leader change, and "unavailable" on a cut-off leader while clients were writing. It also showed the latency of the gateways that still
reported as the whole, and the volumes of a hung gateway vanished from its lists.

| Option | Result |
|---|---|
| Null values, and a fifth health `unknown` | Breaks programs that compare numbers. An installed alert on `read_only\|unavailable` would stay silent when all nodes are really down. |
| Keep the worst case in each field, and name the field in `unknown_fields` | Chosen. The command line and the page print `unknown`. |
| Separate alerts for the known and the unknown state | Dropped: a state that alternates would restart both timers. One rule fires on the worst case, and its summary says which it is. |

Redundancy is computed twice, from reported faults alone and with all assumptions. It is known when the two agree, so 4 stopped machines are
"0 more failures" also while a gateway is silent.

The first rule for "cut off" was that most machines are silent now, unless the gateways confirm the outage. The simulator refuted both halves:

- The machines behind one partition become silent in different ticks, so status said "only 6 machines have a working disk" as a fact on the way.
  They return one by one too. Machines that are half a timeout late now count, and the state lasts 3 s longer than its cause.
- With 8 of 12 nodes really down, the gateways' reports did not confirm the outage either. The rule no longer looks at gateways.

One more false outage was found by reading the code: when all gateways were cut off from the controllers alone, health was `unavailable`, although
the nodes were reporting their lease renewals. It is now `degraded`.
