// The event counters that a campaign has to reach. A campaign that misses one has not tested that path, and fails.
//
// Paths that need more damage than the promises cover, such as recovery.batch_lost, have scripted tests instead.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace strew {

struct RarePathGroup {
  // Smaller campaigns are exempt. A campaign of this size is expected to reach each path in at least 20 seeds.
  uint64_t min_seed_count;
  std::vector<std::string_view> event_names;
};

inline std::vector<RarePathGroup> list_rare_paths() {
  return {
      {50,
       {"checkpoint.merged",
        "chunk.clay_read_reconstructed",
        "chunk.fragment_absent",
        "chunk.read_hedged",
        "chunk.write_attempt_failed",
        "controller.disk_rejoined",
        "controller.takeover_started",
        "forward.stale_token_refused",
        "fragments.swept",
        "gc.overwritten_extent_skipped",
        "journal.batch_resent",
        "journal.lane_retired",
        "lanes.segment_compacted",
        "repair.clay_repaired",
        "repair.move_committed",
        "repair.range_split",
        "snapshot.captured",
        "snapshot.chunk_deleted",
        "snapshot.cloned",
        "snapshot.compacted",
        "snapshot.rolled_back",
        "snapshot.taken_while_detached",
        "snapshot.volume_relocated",
        "volume.adopted",
        "volume.released"}},
      {300,
       {"chunk.busy_read_retried",
        "chunk.read_with_newer_range",
        "chunk.straggler_abandoned",
        "chunk.write_fenced",
        "client.clone_cloned",
        "client.snapshot_has_concurrent_write",
        "controller.cloned_disk_refused",
        "controller.commit_retried",
        "controller.disk_moved",
        "controller.disk_rolled_back",
        "controller.mass_silence",
        "controller.recoverer_replaced",
        "forward.outcome_unknown",
        "fragments.changed_during_read",
        "fragments.refused_after_write",
        "gateway.journal_fenced",
        "gateway.pause_detected",
        "gateway.write_refused_no_space",
        "gateway.write_refused_too_few_homes",
        "index.maintenance_failed",
        "journal.lease_awaited",
        "lanes.append_below_truncation",
        "lanes.request_fenced",
        "limits.request_delayed",
        "limits.reservation_failed",
        "limits.reservation_forwarded",
        "recovery.spare_stored",
        "repair.commit_held",
        "repair.fragment_copied",
        "repair.grace_skipped",
        "repair.range_superseded",
        "repair.rolled_back_range_queued",
        "repair.scrub_pass_finished",
        "repair.too_few_fenced",
        "rpc.server_busy",
        "scheduler.request_refused",
        "snapshot.compaction_failed",
        "snapshot.listing_overtaken",
        "snapshot.replacement_refused",
        "volume.chunk_abandoned",
        "volume.handoff_abandoned"}},
      {10000,
       {"catalog.checkpoint_restarted",
        "checkpoint.load_retried",
        "checkpoint.runs_rewritten",
        "chunk.checksum_mismatch",
        "controller.metadata_rolled_back",
        "controller.resigned",
        "controller.stale_heartbeat_refused",
        "controller.unknown_outcome_resolved",
        "disk.superblock_repaired",
        "fragments.no_space",
        "lanes.corrupt_slice",
        "lanes.damaged_segment",
        "recovery.spare_failed",
        "recovery.undecided",
        "repair.chunk_deleted",
        "repair.corrupt_fragment",
        "repair.move_cancelled",
        "repair.target_lost",
        "repair.task_expired",
        "repair.write_failed",
        "rpc.client_busy",
        "snapshot.capture_superseded",
        "snapshot.replacement_retried",
        "volume.move_retried"}},
  };
}

}  // namespace strew
