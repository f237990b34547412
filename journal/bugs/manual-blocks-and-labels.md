# Commands of the manual that did harm, and labels that looked equal

## Blocks that continued after an error

The restore ran `qemu-img convert --target-is-zero` although `volume create` had failed, which left 1 MiB of the backup and 1 MiB of later data, with exit
status 0. Its test passed, because it ran the block with `-euo pipefail`, which one sentence under another heading asked for.

Reading all blocks for the same fault found more: a failed nightly copy deleted the previous snapshot; next week's `monday.qcow2` replaced the base of the chain;
`snapshot create` followed by `rollback` returned to an older snapshot of that name; and the dm-crypt block, pasted for a second disk, replaced the first one's key.

| Option | Verdict |
|---|---|
| `set -e` at the top of the block | Closes the operator's shell at the first error |
| Join with `&&` | Used for short blocks. It misses a failure inside a pipe. |
| A subshell with `set -euo pipefail` | Used for the others |

A static check keeps all blocks in one of the two forms, and the system tests paste them into a default Bash.

## The loop that rebooted 4 machines at once

`check-stop --wait` stood for "has returned", but is also true of a machine that has not gone down yet. With a shutdown of 10 s, 4 were down together.

| Option | Verdict |
|---|---|
| Only a new command | Leaves the copies of the released loop unsafe |
| `resume` refuses a machine that has not restarted | Breaks a cancelled maintenance, and leaves the released loop waiting for ever at the second machine |
| Wait until the machine is silent | Misses a restart of under 2 s |
| Record the node's start ID at `maintain`; `wait --restarted` and `check-stop --wait` need another | Chosen. It survives a change of leader, and a restart that ends before the wait begins. |

A node that crashes and restarts between `maintain` and the shutdown still counts as restarted. A boot ID would tell, but not cover a restart of the node alone.

## Rack labels

`rack0\r` was a rack of its own, outside the limit of 2 fragments. Labels are now trimmed, and compared without case. A new spelling is refused and not
silently merged, since `a` and `A` could be two racks. Stored ones are merged with a notice, because refusing them would lock nodes out at the upgrade.
