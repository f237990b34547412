# Review of the gateway's reload, group snapshots, tenants and large requests

A search for lost data and wrong answers in the features that were added after 57742434, before they were merged. It is **model-reviewed**: a language model that wrote none of
the code read the diffs, and built the states below on real processes. No person has checked it. The scripts were not kept, except where a test is named.

## Findings

| Area | Finding | Outcome |
|---|---|---|
| `snapshot receive` | **Wrong bytes.** When a volume grew from a size that is no multiple of 4 KiB, the last old sectors became zeros, and the command succeeded. | Fixed before the merge |
| `snapshot receive` | Another command's snapshot of the staging volume made a failed receive count as complete, so partial content got the volume's name. | Fixed before the merge |
| Reload | With clients of one volume on two gateways, 5 valid connections closed in about 75 reloads. A forwarded write had met the exec, so its outcome was unknown. | Fixed: the owner waits for the writes of its tokens. |
| Reload | One client that read no replies made every reload fail, since its write waited in the probe for a close. | Fixed: that connection closes. |
| Reload | By reading: if the payload of an invalid write was being discarded, the successor could discard later requests instead. | Fixed |
| Reload | A write, DISC and FIN that arrive during the exec are dropped, 12 of 12 times. The successor cannot tell that no other client has written. | Stated in the manual |
| vhost-user | By reading: the store to the used ring's new state field marked half of its offset as dirty, which is another page with 512 or 1,024 entries. | Fixed before the merge |
| Large writes | By reading: after one chunk write of 60 ms, the next partial group could wait for 120 ms. | Fixed: at most 50 ms |
| Tenants | By reading: a tenant can fill the trash up to the cluster's limit of volumes, retain unbounded space behind clones, and escape its I/O limits by a clone. | The first is fixed. [The manual](../../docs/tenants.md) states the others. |
| Space | In one of 8 runs of the model below, 12 MB were still in use 60 s after the deletion of all volumes. Sweep pauses for 100 times its last scan, which was probably slow on this host. | Not confirmed, and it did not repeat. The kept test waits until no fragment is left. |
| Test harness | io_uring closes a killed process's listener after its exit. The harness probed only the first of its 100 ports, so the next test's cluster could fail to start. | Fixed: `test_reserve_ports.py` |
| Reload test | A test expected a probe for a connection that could be younger than 100 ms, and timed out on a fast run. | Fixed: it sleeps first. |
| Acceptance coverage | Seeds 28201 and 28202 measured one single rebuild instead of two. Status samples were slow, so the last one of the episode came too late, when the next phase had begun. | [Fixed](../measurements/release-check-0.3.0.md#two-failures-of-the-acceptance-check): the schedule waits for those samples. |
| Acceptance latency | Seed 28202 had a client p99 of 1.12 s and 1.13 s in two rebuilds, against a limit of 1 s. Its 16 machines had 2 cores of a busy host. Seed 28201 had 0.37 s and 0.60 s at 6512dd94, before the change to a link's paced rate. | [The recorder](../measurements/release-check-0.3.0.md#two-failures-of-the-acceptance-check) had waited for a processor. |

## Read and tried without a finding

| Area | State |
|---|---|
| Reload | 130 reloads under 8 raw clients that split requests and replies at random bytes; fences during a reload; a volume with 20 IOPS and 400 queued writes; a dirty bitmap whose snapshot was replaced |
| Group snapshots | 90 snapshots by two concurrent commands over 28,593 dependent writes, with pauses, kills and handoffs. A crash within an intent was only read. |
| Tenants | 1,500 random requests by two tenants and the operator, with 3 changes of leader: no foreign change, and the counters equal the listing |
| GHASH | Both widths against OpenSSL under ASan and UBSan: 48,000 records. Processes with and without it, and with both Clay repair kernels, rebuilt two machines together. |
| Fragment writes on bulk threads, GC of live runs | 13 disks of 64 MiB under requests from 4 KiB to 4 MiB, with 2 nodes down, 4 gateway kills and bit rot: no wrong byte, and no sector leaked |
| The controller's connection threads | 12 shutdowns under HTTPS requests and handoffs, without ThreadSanitizer |
| Snapshots, clones, the trash, the block cache and reloads together | A model of up to 5 related volumes under kills, pauses and erased disks. `test_volume_model.py` is that model with the usual random faults. |
| Decryption in place | The same load with bit rot and degraded reads |
| Accepting queued connections at once; the budget of a rebuild that cannot fit; the delay of a rejected standby copy; NVMe secrets in a rotation; rack maintenance; the helper process of block devices | Only read |
| Health after 5 erased machines and the deletion of all volumes | `ok` within 11 s in 6 runs. Repair retries a range that it cannot decode every 10 s. The 40 s of [the last review](review-of-encryption-trash-and-takeovers.md) did not repeat. |

## Changed tests

| Change | Verdict |
|---|---|
| The resume service also retries EIO | The two tests that forbade it are gone with that promise. Their replacements cover a foreign disk and a fence. |
| `test_upgrade.py` reloads its gateways | Stricter: only a crash may close a connection. |
| `ReadsAndLanesLeaveASlowMachine` discounts one checkpoint in two samples | As strict |
| The acceptance checker excuses "health is unknown" | The rule was wrong: a new leader has no reports yet. It is excused only for 5 s after a new term or a leader's fault, and is a violation otherwise. |
| The trash test waits for reported usage | Stricter |
