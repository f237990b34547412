# The journal

Each entry records one decision, bug or measurement as it stood when it was written, with the options that failed. The [manual](../README.md#documentation) describes the current product.

## Design decisions

### Codes, placement and repair

- [Choosing the erasure code](design/codes.md)
- [Erasure coding kernels and the fragment format](design/erasure_coding.md)
- [Checking what is decoded](design/end-to-end-checksums.md)
- [Placement and the repair plan](design/placement.md). **Partly superseded** by [machine-sets](design/machine-sets.md)
- [Balanced machine sets](design/machine-sets.md)
- [Rebalancing](design/rebalancing.md)
- [Rebuild balance on small and disturbed clusters](design/rebuild-balance.md)
- [A repair task's result is counted](design/repair-completion.md)
- [A rebuild that cannot fit](design/repair-headroom.md)
- [A Clay repair without one survivor reads 4.5 fragments](design/repair-without-a-survivor.md)
- [Failure detection](design/failure-detection.md)
- [No slow part sets the pace](design/slow-machines.md)
- [Reading around a machine at half the speed](design/slow-senders.md)

### The speed of a rebuild

- [Rebuild time and client latency](design/rebuild-speed.md). **Partly superseded** by [rebuild-roofline](measurements/rebuild-roofline.md)
- [Scheduling background work on disks and links](design/scheduler.md). **Partly superseded** by [link-pacing](design/link-pacing.md)
- [Small pieces, stale windows and hedge storms](design/piece-size.md)
- [A rebuild at the real rate](design/bulk-threads.md). **Partly superseded** by [latency-threads](design/latency-threads.md)
- [Several latency threads in a node, without a hop](design/latency-threads.md)
- [Background pieces are paced below a link's measured capacity](design/link-pacing.md)
- [Paced transfers under jitter](design/jitter.md)
- [The processor cost of a rebuild](design/repair-processor-cost.md)
- [A fast cipher under TLS 1.3](design/cipher.md). **Partly superseded** by [encryption-at-rest](design/encryption-at-rest.md)
- [A GHASH kernel for processors without AVX-512](design/ghash.md)
- [Connections stay open](design/idle-connections.md)
- [Bulk threads yield their cores](design/yielding-bulk-threads.md)
- [Busy bulk threads get the idle priority and a core, while a node lacks cores](design/idle-bulk-threads.md)
- [What keeps a large rebuild above twice its limit](design/rebuild-tail.md)

### The journal and takeovers

- [Log-structured against in-place volumes](design/log-structured-volumes.md)
- [The cost of small writes, and group commit](design/group-commit.md)
- [Code sparse batches 3+9, and acknowledge them without a marker](design/low-rate-batches.md)
- [The commit rule as a state machine, and a barrier around reads](design/commit-state.md)
- [Confirm a read with 5 members, fence 8, and skip the wait for the lease](design/read-confirmation.md)
- [A gateway whose clock stops](design/suspended-clocks.md). **Partly superseded** by [read-confirmation](design/read-confirmation.md)
- [Takeover, lanes and forwarding](design/takeover.md). **Partly superseded** by [read-confirmation](design/read-confirmation.md)
- [A takeover reads payloads on demand, and serves without a write quorum](design/on-demand-takeover.md)
- [Undecided batches and possible losses](design/undecided-blocks.md)
- [Disks that return with old content](design/disk-rollback.md)
- [Containing a loss beyond the fault bound](design/loss-containment.md)

### The speed of client requests

- [The client path](design/client-path.md)
- [Probes ride on appends, and what else a sparse request costs](design/sparse-request-cost.md)
- [Small requests cost what their packets cost](design/packet-cost.md)
- [When to reconstruct instead of waiting](design/hedged_reads.md)
- [Large reads of aged volumes](design/aged-reads.md)
- [Large requests on several threads](design/large-writes.md)
- [A cache of the blocks that clones share](design/block-cache.md)
- [Overload, and volumes that share disks and links](design/overload.md)
- [Back-pressure](design/back-pressure.md)
- [A small batch still waits for the one in flight, and dense batches stay 8+4](design/pipelined-batches.md)

### Volumes, GC and snapshots

- [Chunk writes: fences, stragglers and full disks](design/chunk_writes.md)
- [The paged index](design/paged-index.md). **Partly superseded** by [index-segments](design/index-segments.md)
- [Index segments](design/index-segments.md)
- [Garbage collection](design/garbage-collection.md)
- [Keeping the space that reclaiming needs](design/space-reclamation.md)
- [One way to rewrite a volume's content](design/volume-rewrites.md)
- [Snapshots and clones](design/snapshots.md)
- [Group snapshots](design/group-snapshots.md)
- [The dirty bitmap of a snapshot](design/dirty-bitmap.md)
- [The trash, and deletion with clones](design/trash.md)
- [Sending snapshots to a second site](design/second-site.md)
- [GC under a sequential overwrite](design/sequential-overwrites.md)
- [A receive is a transaction in the catalog](design/receive-transaction.md)

### Clients

- [vhost-user-blk](design/vhost-user.md)
- [An NVMe/TCP target, and attachments](design/nvme-tcp.md)
- [The Cinder driver](design/cinder-driver.md)
- [Clients that are gone, or only seem to be](design/fencing.md)
- [A flag in the root replaces the relay of client records](design/client-flag.md)
- [Slow clients](design/slow-clients.md)
- [Resuming guests](design/resuming-guests.md). **Partly superseded** by [gateway-reload](design/gateway-reload.md)
- [A gateway reload that keeps its connections](design/gateway-reload.md)
- [I/O limits of a volume](design/volume-limits.md)
- [A volume's time at its I/O limit](design/time-at-the-limit.md)
- [One state machine for the order of writes](design/write-order.md)

### Disks

- [The disk format](design/disk-format.md)
- [One sync for a group of fragments, local scrub, and discard](design/fragment-syncs.md)
- [Device errors that do not fail a disk](design/device-errors.md)
- [Opening a failed disk again](design/reopening-failed-disks.md)
- [What a restarted disk may have lost](design/restart-check.md)

### The control plane

- [How the leader writes to etcd](design/control-state.md)
- [The control state on the nodes](design/control-log.md)
- [One record of the commands that have taken effect](design/command-log.md)
- [A change of a volume's record waits for its owner](design/confirmed-record-changes.md)
- [The control plane with thousands of gateways](design/control-plane-scale.md). **Partly superseded** by [leader-admission](design/leader-admission.md)
- [The leader admits bounded work](design/leader-admission.md)
- [The leader and the gateways at 1,000 machines](design/thousand-machines.md)
- [A status that agrees with clients](design/status.md)
- [One cluster version, raised by the operator](design/cluster-version.md)
- [Maintenance of racks and hypervisors](design/fleet-maintenance.md)

### Security

- [Encryption and access per volume](design/security.md). **Partly superseded** by [revocable-credentials](design/revocable-credentials.md)
- [Encryption at rest, and payloads that skip the TLS cipher](design/encryption-at-rest.md)
- [The data key outlives the cluster key](design/data-key.md)
- [An upgraded cluster ends without plaintext](design/plaintext-migration.md)
- [Tokens, a key ring and gateway keys](design/revocable-credentials.md)
- [Tenants](design/tenants.md)
- [Two unsafe defaults that stay](design/open-access-defaults.md)

### Runtime, build and tests

- [The io_uring runtime and the etcd client](design/linux-runtime.md)
- [Unity builds, and one schema per service](design/unity-build.md)
- [The simulator and its checks](design/simulator.md)
- [The simulator's operator](design/simulated-operator.md)
- [Comparing status with the disks in the simulator](design/status-monitor.md)
- [The model of the journal protocol](design/protocol-model.md)
- [Faults on real processes](design/fault-testing.md)
- [Fuzzing](design/fuzzing.md)
- [The throttle, disk faults and the local cluster](design/emulated-hardware.md)
- [The load generator](design/load-generator.md)
- [The order of `make test`](design/test-scheduling.md)
- [A gateway takes huge pages only once it is busy](design/gateway-memory.md)

## Measurements

- [The final figures of 0.3.0](measurements/final-figures-of-0.3.0.md)
- [The acceptance check](measurements/acceptance-check.md)
- [The baseline](measurements/baseline.md)
- [Churn and priority on real processes](measurements/churn.md)
- [The cloud load waits for cores, although some are idle](measurements/cloud-load-latency.md)
- [Commands with 40,000 volumes, and open API connections](measurements/operator-commands.md)
- [From the roofline to the result](measurements/rebuild-roofline.md)
- [The independent check](measurements/independent-check.md)
- [Large failures with real gateways on separate machines](measurements/faults-on-separate-machines.md)
- [Large volumes on a real gateway](measurements/large-volumes.md)
- [The main job on 1,000 real nodes](measurements/thousand-real-nodes.md)
- [Measuring one node, and checking its threads](measurements/node-benchmark.md)
- [A node with full catalogs](measurements/full-catalogs.md)
- [The release check of 0.3.0](measurements/release-check-0.3.0.md)
- [Runs on separate machines](measurements/separate-machines.md)
- [The soak](measurements/soak.md)
- [Stalls of over 100 ms](measurements/stalls.md)
- [Where a request's milliseconds go during a rebuild](measurements/rebuild-latency-by-stage.md)
- [Where the time of the main job goes](measurements/where-the-time-goes.md)
- [Why the cloud load's benchmark has a write amplification of 4](measurements/cloud-load-amplification.md)
- [Performance of 0.1.0](measurements/performance-0.1.0.md). **Partly superseded** by [final-figures-of-0.3.0](measurements/final-figures-of-0.3.0.md)
- [Performance of 0.2.0](measurements/performance-0.2.0.md). **Superseded** by [final-figures-of-0.3.0](measurements/final-figures-of-0.3.0.md)
- [The real request mix, and the first gains of 0.3.0](measurements/first-gains-of-0.3.0.md). **Superseded** by [final-figures-of-0.3.0](measurements/final-figures-of-0.3.0.md)
- [The runs behind the published figures](measurements/performance-runs.md). **Superseded** by [final-figures-of-0.3.0](measurements/final-figures-of-0.3.0.md)
- [The main job with 1,600 gateways](measurements/full-size.md)
- [Why the slowest writes of a rebuild are slow](measurements/single-writes-in-a-rebuild.md)
- [The main job after the fixes of 0.3.1](measurements/main-job-of-0.3.1.md)

## Bugs and reviews

### Reviews and tests

- [The acceptance check missed a short rebalance](bugs/acceptance-check-missed-a-short-rebalance.md)
- [Assumptions about other software](bugs/external-assumptions.md)
- [Bugs and what found them](bugs/bugs.md)
- [Changed tests](bugs/test-changes.md)
- [Existing assertions that the fixes for 0.3.1 changed](bugs/test-changes-0.3.1.md)
- [Commands of the manual that did harm, and labels that looked equal](bugs/manual-blocks-and-labels.md)
- [Design review of the lower layers](bugs/design-review-lower-layers.md)
- [Design review of the tests, tools and manual](bugs/design-review-tests-and-tools.md)
- [Design review of the upper layers](bugs/design-review-upper-layers.md)
- [An emulated test guest locked up](bugs/emulated-guest-locked-up.md)
- [Random seeds rarely find the bugs of undecided blocks](bugs/random-seeds-and-undecided-blocks.md)
- [Review before 0.3.0](bugs/review-before-0.3.0.md)
- [Review of combined features](bugs/review-of-combined-features.md)
- [Review of encryption, the trash, NVMe/TCP and on-demand takeovers](bugs/review-of-encryption-trash-and-takeovers.md)
- [Review of the reload, group snapshots, tenants and large requests](bugs/review-of-reload-groups-and-tenants.md)
- [The RPC fuzzer failed now and then on a correct refusal](bugs/rpc-fuzzer-expected-an-idle-server.md)
- [Simulated corruption destroyed a whole batch](bugs/simulated-corruption-destroyed-a-whole-batch.md)
- [Simulated limits depend on the trace](bugs/simulated-limits-depend-on-the-trace.md)
- [A test of freed space took its baseline from a delayed counter](bugs/space-test-sampled-a-delayed-counter.md)
- [The tests that changed for 0.3.0](bugs/test-changes-0.3.0.md)
- [Two side effects of the faster takeovers](bugs/side-effects-of-faster-takeovers.md)
- [Unexplained observations, tried again](bugs/unexplained-observations-repeated.md)
- [What the first full test run found after encryption, the trash and NVMe/TCP](bugs/failures-after-encryption-and-the-trash.md)
- [The load generator aborted at a tiny rate](bugs/load-generator-overflowed-a-tiny-rate.md)
- [The stand-ins announced no cluster version](bugs/stand-ins-announced-no-cluster-version.md)

### Bugs: access and encryption

- [Each member of the gateway's group opened every vhost-user socket](bugs/vhost-sockets-bypassed-tls.md)
- [The etcd of `strew local` needed no credentials](bugs/local-etcd-without-credentials.md)
- [`revoke` succeeded while a gateway still accepted the credentials](bugs/unconfirmed-revocation.md). **Partly superseded** by [confirmed-record-changes](design/confirmed-record-changes.md)
- [Revoked credentials work on a gateway that was cut off](bugs/revoked-credentials-on-a-cut-off-gateway.md)
- [A TLS 1.2 connection used one AES key without a limit](bugs/tls-1.2-key-limit.md)
- [A token in a From header was logged](bugs/token-in-from-header.md)
- [`volume revoke` fails after a restart with fewer threads](bugs/revoke-fails-after-a-restart-with-fewer-threads.md)
- [Bills counted requests twice, or not at all](bugs/bills-counted-twice-or-not-at-all.md)
- [A block that the cipher computed wrongly was valid](bugs/faulty-cipher-was-not-detected.md)
- [A forced format kept plaintext](bugs/forced-format-kept-plaintext.md)
- [The former tenant of an assigned volume read the new tenant's writes](bugs/former-tenant-kept-its-access.md)
- [A key rotation removed the NVMe disks at the next reload](bugs/key-rotation-removed-nvme-disks.md)
- [Two key procedures locked the controllers out of etcd](bugs/key-steps-trusted-one-file.md)
- [A recreated tenant got its predecessor's NVMe secrets, and no secret could be revoked](bugs/nvme-secrets-could-not-be-revoked.md)
- [One tenant's refused requests starved the restoration of another](bugs/one-tenant-starved-the-requests-of-another.md)
- [A Range header made a controller take gigabytes without a token](bugs/range-header-multiplied-a-response.md)
- [`key retire --force` kept the NBD connections of the old key](bugs/retired-key-kept-its-nbd-connections.md)
- [Open: a retired cluster key still unwraps the data key](bugs/retired-key-unwraps-the-data-key.md)
- [A revoked token worked on a restored etcd, and after a forced recovery](bugs/revoked-token-worked-on-an-older-state.md)
- [A snapshot export outlived a fence and a permanent deletion](bugs/snapshot-export-outlived-a-fence-and-a-deletion.md)
- [The snapshots of one tenant stopped the writes of all](bugs/snapshots-of-one-tenant-stopped-all-writes.md)
- [A tenant within its quotas could not restore its only trash entry](bugs/tenant-could-not-restore-its-volume.md)
- [A tenant's token set I/O limits at a volume's creation](bugs/tenant-set-io-limits-at-creation.md)

### Bugs: vhost-user and guests

- [A forwarded vhost-user write took effect twice](bugs/vhost-write-took-effect-twice.md)
- [A gateway restart during a live migration corrupted the guest](bugs/vhost-migration-lost-dirty-pages.md)
- [A guest that was paused in a gateway restart failed to migrate](bugs/paused-guest-fails-to-migrate.md)
- [A holder did not pass on the base of a vhost-user queue](bugs/vhost-handover-lost-the-base-index.md)
- [The holder restored an outdated suspension](bugs/holder-restored-an-outdated-suspension.md)
- [One vhost-user client could hang its gateway](bugs/vhost-blocking-eventfd.md)
- [One vhost-user client crashed the gateway](bugs/vhost-queue-stop-without-a-log.md)
- [A paused guest migrated with a running write](bugs/paused-guest-migrates-with-a-running-write.md)
- [The resume service left guests paused, or resumed the wrong one](bugs/guests-that-were-never-resumed.md)
- [The source of a migration repeated old writes](bugs/vhost-source-replayed-old-writes.md)
- [The start of a migration disconnected a running guest](bugs/migration-start-disconnects-a-running-guest.md)
- [A vhost-user disk hung after a close while it was stopped](bugs/vhost-close-while-stopped.md)
- [A vhost-user guest missed a resize, or got errors after one](bugs/vhost-resize.md)

### Bugs: accepting a loss

- [An accepted loss left live blocks without redundancy at health `ok`](bugs/accepted-loss-left-blocks-without-redundancy.md)
- [Accepting a loss destroyed blocks whose disk was only silent](bugs/loss-accept-destroyed-blocks-on-a-silent-disk.md)
- [Accepting an image's loss deleted the intact data of its clones](bugs/loss-accept-deleted-data-of-clones.md)
- [An earlier release's acceptance covered later damage](bugs/acceptance-of-an-earlier-release.md)
- [`loss list` omitted a new clone of a damaged snapshot](bugs/clone-of-a-damaged-snapshot-was-not-listed.md)
- [`loss revert` undid an acknowledged trim](bugs/loss-revert-undid-a-trim.md)
- [Lost journal writes were listed without addresses on 9 machines](bugs/lost-writes-had-no-addresses.md)
- [One lost index chunk made a whole volume unreadable](bugs/lost-segment-list-made-a-volume-unreadable.md)
- [One silent disk hid the proven losses of a volume](bugs/silent-disk-hid-a-proven-loss.md)
- [A pending acceptance covered later losses](bugs/pending-acceptance-covered-later-losses.md)
- [Snapshots and clones with lost journal writes were not listed](bugs/clone-with-lost-writes-was-not-listed.md)
- [`loss list` stopped at 256 ranges](bugs/loss-list-stopped-at-256-ranges.md)
- [A lost index page hides intact chunks: open](bugs/lost-index-page-hides-intact-chunks.md)
- [A rollback to a damaged snapshot was neither refused nor listed](bugs/rollback-to-a-damaged-snapshot-was-silent.md)
- [Two errors of small writes to lost blocks](bugs/small-writes-to-lost-blocks.md)
- [`verify` reported damage during a drain](bugs/verify-reported-damage-during-a-drain.md)

### Bugs: status and health

- [The bill left out what a snapshot holds](bugs/snapshot-usage-by-block.md)
- [A counter called interrupted writes unrecoverable](bugs/unrecoverable-chunk-counter.md)
- [Diverged etcd members counted as healthy](bugs/diverged-etcd-members.md)
- [Health after the last gateway is removed](bugs/health-without-a-gateway.md)
- [Health was `ok` after repair had found an acknowledged chunk undecodable](bugs/undecodable-chunk-at-health-ok.md)
- [Health was `ok` with 10 fragments after a gateway stopped](bugs/unchecked-chunks-after-release.md)
- [A machine that drops large packets keeps health degraded](bugs/dropped-large-packets-keep-health-degraded.md)
- [The page showed old or unknown state as current](bugs/misleading-page.md)
- [Status counted what it had not verified](bugs/status-before-a-first-answer.md)
- [Status omitted a batch whose replies were lost](bugs/status-omitted-a-batch-without-replies.md)
- [Status reported damage that did not exist](bugs/false-alarms-in-status.md)
- [Status stated assumptions as facts](bugs/status-stated-assumptions-as-facts.md)
- [`tolerated_failure_count` was 4 while writes had 10 fragments](bugs/tolerated-failure-count.md)
- [An unregistered node counted as available](bugs/unregistered-node-counts-as-available.md)
- [Health was `ok` on older disks that lacked a volume's data](bugs/health-was-ok-on-older-disks.md)
- [Status ignored dead machines after a stall of the leader](bugs/status-ignored-dead-machines-after-a-stall.md)
- [Status stayed `read_only` after a deletion on a full cluster](bugs/status-was-read-only-with-a-purgeable-trash.md)

### Bugs: the journal and takeovers

- [Adoptions without a controller stopped the recoverer's own volumes](bugs/adoption-filled-the-journal.md)
- [A batch without slices blocks all volumes of its journal](bugs/batch-without-slices.md)
- [Corrupt journal slices were never found](bugs/journal-slices-were-never-scrubbed.md)
- [A deleted volume kept its takeover running](bugs/deleted-volume-kept-a-takeover-running.md)
- [A disk with over 2,048 live lanes freed no retired lane](bugs/many-live-lanes-kept-retired-lanes.md)
- [Each restart during a takeover added 3 s](bugs/restarts-added-a-lease-each.md). **Superseded** by [read-confirmation](design/read-confirmation.md)
- [A journal batch on 4 silent machines waited for their grace period](bugs/batches-on-silent-disks-were-not-repaired.md)
- [A kept batch had no redundancy on full disks](bugs/kept-batch-had-no-spares-on-full-disks.md)
- [The lane limit kept a journal on a failed disk](bugs/lane-limit-kept-a-journal-on-a-failed-disk.md)
- [Many undecided ranges made a volume read-only](bugs/many-undecided-ranges-made-a-volume-read-only.md)
- [No volume is adopted if the journals of 0.1.0 have filled the disks](bugs/journals-of-0.1.0-fill-the-disks.md)
- [Repaired journal corruption blocked a later takeover](bugs/repaired-journal-corruption-blocked-a-takeover.md)
- [A resolved write was ignored as a rewrite](bugs/resolved-write-was-ignored-as-a-rewrite.md)
- [A returned node got no journal slices while another machine was down](bugs/journal-was-not-completed-on-11-machines.md)
- [Rolled-back disks made a takeover discard an acknowledged write](bugs/rolled-back-disks-discarded-a-write.md)
- [A second owner missed spare slices](bugs/second-owner-missed-spare-slices.md)
- [A snapshot copied undecided blocks](bugs/snapshot-copied-undecided-blocks.md)
- [A suspended gateway listed old chunks](bugs/suspended-gateway-listed-old-chunks.md)
- [A suspended gateway served a stale read](bugs/suspended-gateway-served-a-stale-read.md). **Partly superseded** by [read-confirmation](design/read-confirmation.md)
- [A takeover did not wait for arriving pages](bugs/takeover-did-not-wait-for-arriving-pages.md)
- [A takeover gave up disks that had only failed](bugs/takeover-gave-up-failed-disks.md)
- [A takeover undid an overwrite of an undecided block](bugs/takeover-undid-an-overwrite-of-an-undecided-block.md)
- [Takeovers exceeded the gateway's memory](bugs/takeovers-exceeded-gateway-memory.md). **Superseded** by [on-demand-takeover](design/on-demand-takeover.md)
- [A tentative trim deleted a needed journal](bugs/tentative-trim-deleted-a-needed-journal.md)
- [An unacknowledged write made an intact block unreadable](bugs/unacknowledged-write-blocked-an-intact-block.md)
- [Volumes never left a silent owner that could not write](bugs/silent-unwritable-owner.md)
- [Volumes stayed with a recoverer that could not adopt them](bugs/volumes-stayed-with-a-stuck-recoverer.md)
- [Writes after an undecided batch were unreadable without a write quorum](bugs/tentative-writes-need-a-write-quorum.md). **Fixed** by [on-demand-takeover](design/on-demand-takeover.md)
- [One flipped bit without TLS discarded acknowledged writes](bugs/bytes-without-tls-were-not-checked.md)
- [Nodes that returned from copies confirmed a stale read](bugs/restored-runtime-directory-undid-a-fence.md)
- [Six recent disk copies made a takeover discard a write](bugs/six-recent-disk-copies-discarded-a-write.md)
- [A takeover ignored restored disks, and `loss revert` discarded intact writes](bugs/takeover-ignored-restored-disks.md)
- [A batch without its spare slices was served](bugs/unprotected-batch-was-served-on-full-disks.md)
- [An adoption was not paced, and its recoverer counted as unable to write](bugs/adoption-was-not-paced.md)
- [A takeover read interleaved slices one at a time](bugs/takeover-read-slices-one-at-a-time.md)
- [The roots of idle volumes filled the journal](bugs/idle-roots-filled-the-journal.md)
- [A burst of first writes failed, and live gateways were taken over](bugs/burst-of-first-writes-failed.md)

### Bugs: the control plane and commands

- [A busy leader accepted no connection](bugs/busy-leader-accepted-no-connection.md)
- [A command stayed at a controller that could not reach the leader](bugs/command-stayed-at-a-controller-without-a-leader.md)
- [A command that timed out ran again](bugs/late-commands.md). **Partly superseded** by [command-log](design/command-log.md)
- [Controllers that restart often never compacted etcd](bugs/etcd-was-never-compacted.md)
- [Five holders down stopped the next leader](bugs/five-holders-down.md)
- [A forced upgrade took a lost key for a deletion](bugs/lost-key-in-upgrade.md)
- [A former leader could write to a recovered etcd](bugs/repeated-leader-revision.md)
- [Holders on added devices deadlocked a restart](bugs/holders-on-added-devices.md)
- [An interrupted forced recovery destroyed the only current state](bugs/interrupted-forced-recovery.md)
- [Irreversible requests ignored or misread their input](bugs/ignored-input.md)
- [The list of volumes exceeded an RPC frame](bugs/large-volume-lists.md)
- [A moved disk or a refused copy evicted working hardware](bugs/evicted-hardware.md)
- [A paused recovery fenced a holder of the next leader](bugs/stale-recovery-fence.md)
- [A pending command moved to another volume](bugs/commands-by-name.md)
- [A power loss collapsed the leader](bugs/power-loss-collapsed-the-leader.md)
- [Repeated changes of leader stopped the scrub](bugs/leader-changes-stopped-the-scrub.md)
- [A snapshot's timeout looked like a missing leader](bugs/snapshot-timeout-looked-like-a-missing-leader.md)
- [Standby connections were retried without backoff](bugs/standby-connections-without-backoff.md)
- [TLS handshakes kept an overloaded cluster down](bugs/tls-handshakes-keep-a-cluster-down.md)
- [An unsafe stop and an impossible drain were approved](bugs/unsafe-stop-and-drain.md)
- [An unverified leader denied and invented volumes](bugs/unverified-leader.md)
- [Waiting requests blocked status and recovery](bugs/blocked-api.md)
- [A cluster with the same key deleted, read and overwrote another cluster's volumes](bugs/connections-named-no-cluster.md)
- [Empty and ambiguous values selected a default](bugs/empty-values-selected-defaults.md)
- [`recover --force` started a new epoch every 3 s](bugs/forced-recovery-looped.md)
- [`strew local start` could return before a gateway accepted clients](bugs/local-start-returned-before-nbd-listened.md)
- [A recovery rehearsal replaced production's control state](bugs/rehearsal-replaced-the-control-state.md)
- [A snapshot just after a recovery lacked acknowledged writes](bugs/snapshot-after-a-recovery-lacked-writes.md)
- [Stale clones replaced running machines at a change of leader](bugs/stale-clones-replaced-live-machines.md)
- [Every role aborted when a thread could not start](bugs/thread-shortage-aborted-every-role.md)
- [The return from a power loss waited for commits](bugs/power-loss-waited-for-commits.md)
- [A recovery took running nodes and gateways out of service](bugs/recovery-withdrew-running-processes.md)

### Bugs: repair and disks

- [Added disks left a cluster full while a machine was down](bugs/added-disks-were-unused-during-maintenance.md)
- [The check of a restarted disk ignored the fragment index](bugs/restart-check-ignored-the-fragment-index.md)
- [A chunk that was undecodable twice within a minute was lost at health `ok`](bugs/repeated-suspect-was-ignored.md)
- [A corrupt slice behind a partition stayed at health `ok`](bugs/corrupt-slice-behind-a-partition.md)
- [A disk that turned slow set the pace of a rebuild](bugs/repair-task-without-spare-sources.md)
- [A drain or a rebuild filled disks, and stopped all writes](bugs/moves-filled-disks.md)
- [Draining a hung disk turned health to `ok`](bugs/drain-hid-a-hung-disk.md)
- [The end of a mass silence moved data](bugs/end-of-a-mass-silence-moved-data.md)
- [Fragments that deletes had missed kept later rebuilds from ending](bugs/orphan-fragments-hold-ranges.md)
- [Fragments that were corrupt at different blocks gave EIO, and a drain lost their valid blocks](bugs/fragments-corrupt-at-different-blocks.md)
- [A hung flush kept a crashed node's port and disks](bugs/hung-flush-kept-the-node-down.md)
- [An intact disk failed to open because of a chance checksum](bugs/intact-disk-fails-by-a-chance-checksum.md)
- [Lanes and ranges stayed over the rack limit at health `ok`](bugs/rack-limit-after-outage.md)
- [The last busy link after an overload was marked slow](bugs/busy-link-marked-slow.md)
- [Light packet loss was often missed](bugs/light-packet-loss-was-often-missed.md)
- [A new leader could repeat most of a short scrub pass](bugs/scrub-cursor-interval.md)
- [One bad sector in the catalog failed a whole disk](bugs/damaged-catalog-sector.md)
- [Only 64 undecodable chunks of a range reached their owners](bugs/undecodable-chunks-beyond-the-list.md)
- [A partial partition was put down to load](bugs/partial-partition-was-explained-by-load.md)
- [A range with a failing copy was never scrubbed](bugs/failing-copy-stopped-its-scrub.md)
- [Repair forgot a reported corruption when its own read failed](bugs/forgotten-corruption-report.md)
- [Repair forgot the corrupt fragments of an undecodable chunk](bugs/corruption-of-a-held-chunk-was-forgotten.md)
- [Repair ignored the source of a pending copy](bugs/sources-of-pending-copies.md)
- [A rollback that a gateway did not see left 11 fragments at health `ok`](bugs/rollback-unseen-by-gateway.md)
- [A scrub stayed on an executor that could not reach a member](bugs/scrub-stayed-on-a-partitioned-executor.md)
- [Stripes that lacked 2 fragments finished after most that lacked 1](bugs/urgent-ranges-finished-late.md)
- [A failed disk under a new path stopped all heartbeats](bugs/failed-disk-under-a-new-path-stopped-heartbeats.md)
- [A device that appeared late was opened twice](bugs/late-device-was-opened-twice.md)
- [A partly hung disk counted as healthy](bugs/partly-hung-disk-counted-as-healthy.md)
- [A refused device had already been written](bugs/refused-device-was-already-written.md)
- [A restarted node wrote to an added disk that had moved](bugs/restarted-node-wrote-to-a-moved-added-disk.md)
- [A scrub needed one executor that reached all members](bugs/scrub-needed-one-executor-for-all-members.md)
- [A node wrote to a device in its arguments, or to one that another was loading](bugs/argument-device-was-written-before-its-refusal.md)
- [A moved disk withdrew the path that was just added for another](bugs/moved-disk-withdrew-a-newer-path.md)
- [A rebuild named healthy machines as slow senders](bugs/healthy-senders-were-named-slow.md)
- [A rebuild waited for connections that took 500 s to open](bugs/rebuild-waited-for-handshakes.md)

### Bugs: snapshots and space

- [A compaction of snapshots aborted the gateway](bugs/compaction-of-an-unloaded-base.md)
- [Deleting a snapshot took more space than it freed](bugs/snapshot-deletion-took-more-space-than-it-freed.md)
- [The export of a compacted snapshot failed in a control outage](bugs/compacted-export-failed-in-a-control-outage.md)
- [An oversized index root blocked handoffs and rollbacks](bugs/oversized-root-blocked-a-handoff.md)
- [An overwrite after a rollback deletes a live chunk](bugs/overwrite-after-rollback-deletes-a-live-chunk.md)
- [A refused compaction step used up the GC reserve](bugs/refused-compaction-step-used-up-the-reserve.md)
- [Sector trims made all trims fail on a full cluster](bugs/sector-trims-blocked-all-trims.md)
- [The manual's backup and restoration succeeded with wrong content](bugs/backup-blocks-trusted-qemu.md)
- [An export left its snapshot, and an import its scratch volume](bugs/export-and-import-left-their-temporaries.md)
- [An import succeeded with content that was not the disk's](bugs/import-accepted-damaged-sources.md)
- [An increment from 0.2.0 controllers was stored as a whole volume](bugs/increment-without-a-base-origin.md)
- [A receive could outlive its abort, publish partial content, or act on another volume](bugs/receive-was-a-series-of-commands.md)
- [The manual's live move erased a volume when it was repeated](bugs/repeated-blockcopy-erased-a-volume.md)
- [A token expired while its payload was in transfer](bugs/token-expired-during-its-transfer.md)
- [`send` and `receive` waited for ever after their gateway's machine lost power](bugs/transfer-waited-for-a-dead-gateway.md)
- [The trash was purged although nothing needed its space](bugs/trash-was-purged-without-need.md)
- [The purge for space took too much, too little, or came too late](bugs/purge-for-space-took-too-much-or-too-little.md)
- [The purge's step grew while nothing could be purged](bugs/purge-step-grew-without-a-purge.md)

### Bugs: clients and gateways

- [An abandoned TCP write replaced a later write](bugs/abandoned-write-behind-unsent-data.md)
- [Attached volumes failed in a control outage](bugs/attached-volumes-in-a-control-outage.md)
- [A bad export name or idle connections disturbed other volumes](bugs/clients-that-disturbed-a-gateway.md)
- [A burst of small reads delayed journal appends](bugs/small-reads-delayed-appends.md)
- [A client reconnected to the successor of its deleted volume](bugs/plain-name-after-a-restart.md)
- [A client that read no replies delayed a gateway's restart for all volumes](bugs/slow-client-delayed-a-shutdown.md)
- [A closed client's waiting write blocked trims on a full cluster](bugs/closed-client-blocked-trims.md)
- [A dead client's forwarded write blocked the fence, and then every open](bugs/forwarded-write-blocked-the-fence.md)
- [A deleted volume acknowledged writes](bugs/writes-after-deletion.md)
- [DISC and a shutdown dropped writes that waited for the I/O limit](bugs/close-dropped-throttled-writes.md)
- [A failed fence made a readable volume impossible to open](bugs/failed-fence-ended-reads.md)
- [Forwarded writes failed under overload](bugs/forwarded-writes-failed-under-overload.md)
- [A forwarder without controllers failed its client after a handoff](bugs/forwarder-without-controllers-missed-a-handoff.md)
- [A gateway closed new connections as it resumed from a pause](bugs/resumed-gateway-closed-new-connections.md)
- [A gateway without controllers acted on old state](bugs/gateway-cut-off-from-controllers.md)
- [Handoffs reset the I/O limit](bugs/handoffs-reset-the-io-limit.md)
- [The hedge budget never refilled](bugs/hedge-budget-never-refilled.md)
- [An idle forwarder missed a new I/O limit](bugs/idle-forwarder-missed-an-io-limit.md)
- [An idle owner kept a volume that its client's gateway could not reach](bugs/idle-owner-kept-an-unreachable-volume.md)
- [A large write outlasted `gateway.write_timeout`](bugs/large-write-outlasted-its-timeout.md)
- [An offloaded socket operation could wait for its peer](bugs/offloaded-socket-operation-could-wait.md)
- [One volume's waiting requests blocked other volumes](bugs/request-memory-per-volume.md)
- [A partitioned owner keeps an outdated volume record](bugs/partitioned-owner-keeps-an-outdated-record.md). **Superseded** by [confirmed-record-changes](design/confirmed-record-changes.md)
- [A read of fragmented blocks outlasted its timeout](bugs/fragmented-read-outlasted-its-timeout.md)
- [A renamed gateway allowed a deletion under its client](bugs/renamed-gateway-lost-its-mark.md). **Superseded** by [client-flag](design/client-flag.md)
- [Replies lost at a shutdown, and timeouts of forwarded writes](bugs/shutdown-and-forwarded-timeouts.md)
- [A rollback or deletion ran while a client's record was lost or queued](bugs/lost-or-queued-client-records.md). **Superseded** by [client-flag](design/client-flag.md)
- [A rollback ran under a client that nothing had recorded](bugs/unrecorded-clients.md). **Superseded** by [client-flag](design/client-flag.md)
- [A second connection unlisted a mounted guest](bugs/second-connection.md)
- [A slow handoff failed TCP writes](bugs/slow-handoff-failed-tcp-writes.md)
- [A TCP timeout looked like a close](bugs/tcp-timeout-looked-like-a-close.md)
- [The upgrade from 0.1.0 allowed a deletion under a client](bugs/clients-from-before-the-upgrade.md)
- [A waiting TCP write blocked trims](bugs/waiting-tcp-write-blocked-trims.md)
- [Cinder left hosts attached, and detached hosts that were in use](bugs/cinder-counted-users-in-its-records.md)
- [Cinder's `manage` could delete or take away a volume](bugs/cinder-manage-lost-its-source.md)
- [A QoS per GB failed small Cinder volumes](bugs/cinder-qos-outside-the-range.md)
- [Closing NBD clients lost writes and replies](bugs/closing-nbd-clients-lost-writes-and-replies.md)
- [A guest's late write replaced a write after its reconnect](bugs/late-write-of-a-guest-replaced-a-later-one.md)
- [A rate-limited NVMe volume starved while request memory was scarce](bugs/limited-nvme-volume-starved.md)
- [Rate-limited and stalled volumes held the budgets of all others](bugs/limited-volumes-held-shared-budgets.md)
- [An NVMe path with an old size shrank the disk, or stayed disabled](bugs/nvme-path-with-an-old-size.md)
- [Overlapping forwarded writes deadlocked](bugs/overlapping-forwarded-writes-deadlocked.md)
- [Overload failed requests that were advancing](bugs/overload-failed-requests-that-advanced.md)
- [A vhost-user write got EIO after another client had overwritten it](bugs/overwritten-undecided-write-got-eio.md)
- [A reload dropped the writes that a client had sent before DISC](bugs/reload-dropped-writes-before-a-disconnect.md)
- [Unused tokens delayed other clients](bugs/unused-tokens-delayed-other-clients.md)
- [Waiting writes blocked trims, outlasted their timeout, or closed their connections](bugs/waiting-writes-closed-their-connections.md)
- [Cinder kept a refreshed host attached, and detached a bystander](bugs/cinder-detached-the-wrong-host.md)
