# The throttle, disk faults and the local cluster

Rebuild time and client p99 are measured on emulated disks and links, so a flaw that favours the product would make every
figure worthless. The options below were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| What a queued request stores | Its finish time: a new rate would not apply until the old backlog had drained | Its position in the byte stream |
| When received bytes join the queue | When the application reads: a scheduler could then reorder the link by reading urgent connections first | On arrival. A task per connection reads ahead, up to 4 MiB. |
| When `send` returns | After transmission: that tells the scheduler the rate, which a real socket buffer hides | Once the data fits into 4 MiB of buffer |
| The unit that crosses a link | A whole message doubles its time over two throttled links. 1 ms of bytes costs 1,000 wake-ups per second, node and direction. | 64 KiB, as with segmentation offload |
| How settings reach the nodes | An RPC cannot reach a stopped node, and is forgotten by a restarted one | One file that all nodes map |
| What `fail` breaks | The presence check too: detection would look faster than on real hardware | Reads and writes only |

The first plan was a decorator around any `Runtime`. That cannot work: a `Runtime` is also the executor, so tasks spawned
on the decorator would wait in a run queue that nobody runs. `EmulatedRuntime` derives from `LinuxRuntime`, and only
sockets and devices are decorators, which lets their tests run in simulated time.

## Check against the roofline

12 machines with one disk each, fio with 4 MiB requests at depth 4, one run of 4 s each. A limit of 10 MiB/s allows clients
80 MiB/s: 12 x 10 / 1.5 for writes, and 8 x 10 for reads if the same 8 machines hold the data fragments.

| Limit | Client rate |
|---|---|
| Disk, writes | 67 MiB/s |
| Link, writes | 77 MiB/s |
| Link, reads | 78 MiB/s |

[rebuild-speed.md](rebuild-speed.md) has the comparison with `tc` on veth pairs.

## Starting and stopping

Each process gets its identity on the command line. A config that listed every disk would be parsed 1,000 times at 12,000
entries. A PID file holds the boot ID and start time, and signals go through a pidfd, so `down` cannot hit a reused PID.
`kill -9` followed at once by `local start` can find the old process still exiting, so a pending SIGKILL counts as dead
and is waited for.

| Machines x disks | `up` | `down` | Space on tmpfs |
|---|---|---|---|
| 16 x 2 | 4.3 s | 0.1 s | |
| 200 x 12 | 6.5 s | 0.4 s | 458 MiB |
| 980 x 12 | 47 s | 2.3 s | 950 MiB |

Single runs on a 32-core VM shared with other work, at a load average of about 50 for the last two. At 980 machines,
spawning takes about 5 s, and most of the rest passes while the leader builds and stores the first map.

## Sparse or prewritten disk files

The first durable write to a hole also commits the file system's allocation, which a block device does not need. `local up --prewrite` fills the files with zeros to avoid that.
It is off, because the default cluster would then take 32 GiB. On a busy VM's ext4, its gain was within the noise: 500 random `O_DSYNC` writes of 4 KiB took a mean of 0.68, 1.08 and 1.01 ms
to a sparse file, and 0.69, 1.25 and 0.59 ms to a prewritten one.
