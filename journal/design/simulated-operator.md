# The simulator's operator

**Problem.** Independent tests found commands that ran twice or on another volume, and acceptances that destroyed readable data. No random seed could reach those states.

**Design.** `strew_simulate --operator` sends each command through the HTTP server's own caller, in a process that can pause between its check of the client and its attempt. It is a
separate kind of seed, because an exact model of every volume needs a known outcome before each write, and because it exceeds the fault bound.

| Bug put back | Failed seeds |
|---|---|
| [A stale binding is applied](../bugs/late-commands.md) | 3 of 10 |
| [The name is resolved at each attempt](../bugs/commands-by-name.md) | 8 of 14 |
| [A lost index frees the chunks of clones](../bugs/loss-accept-deleted-data-of-clones.md) | 8 of 31 |
| [A silent disk's blocks count as lost](../bugs/loss-accept-destroyed-blocks-on-a-silent-disk.md) | 0 of 31 |
| None | 0 of 40 |

**What failed.** The last bug also survived 30 seeds each with corruption of data fragments only, with a longer grace period, and with a shorter probe timeout. In the seeds that were traced, some probe met the silent
disk among its first 5 failures, which ended the audit before any rewrite. Only its unit and cluster tests cover it.
