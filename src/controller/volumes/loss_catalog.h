// The losses of volumes: what repair suspects, what the owners have found, and what operators have accepted.
//
// Invariant: a volume's retained_serial is not 0 exactly while it has a loss that is not accepted.
#pragma once

#include "controller/journals/journal_table.h"
#include "protocol/chunk.h"

namespace strew {

class LossCatalog {
 public:
  LossCatalog(Runtime& runtime, VolumeCatalog& catalog, JournalTable& journals)
      : runtime_(runtime), catalog_(catalog), journals_(journals) {}

  // Called once, after the volumes are loaded.
  void index_losses();

  // Asks the owners of the chunk's volume and of its clones for an audit. The chunk may well be garbage.
  // A repetition within a minute is ignored, unless is_last_report says that repair may not find the chunk again.
  void add_suspect(const ChunkId& id, bool is_last_report);
  // Asks the owners of all volumes for an audit of every chunk. request_number differs from that of recent calls.
  void request_full_audits(uint64_t request_number);
  // Asks for an audit of the damaged chunks that a new clone may share.
  void inherit_suspects(const VolumeCatalog::Volume& clone, const VolumeCatalog::Volume& parent);
  // Asks for an audit that lists the lost blocks which a rollback may have restored, even if their loss was accepted.
  void request_rollback_audit(const VolumeCatalog::Volume& volume);
  Result<wire::VolumeRecord> apply_report(const wire::ReportLossRequest& request);
  // Returns false if the volume has no loss to accept.
  bool accept_loss(const VolumeCatalog::Volume& volume);

  // The volumes with a loss that is not accepted, or with undecided or unavailable blocks, in ID order.
  std::vector<const VolumeCatalog::Volume*> list_affected_volumes() const;
  // The volumes that still refer to a chunk with fewer than 8 fragments, also in a snapshot, in ID order.
  std::vector<const VolumeCatalog::Volume*> list_damaged_volumes() const;
  // The volumes whose owners have not yet checked whether an undecodable chunk is garbage, in ID order.
  std::vector<const VolumeCatalog::Volume*> list_suspected_volumes() const;

 private:
  std::vector<const VolumeCatalog::Volume*> find_volumes(const std::set<VolumeId>& ids) const;
  void index_loss(VolumeId id, const wire::VolumeLoss& loss);
  void add_suspect_serial(const VolumeCatalog::Volume& origin, uint64_t serial);
  void update_loss(const VolumeCatalog::Volume& volume, const wire::ReportLossRequest& request);
  void save_loss(const VolumeCatalog::Volume& volume, const wire::VolumeLoss& loss, bool has_grown = false);

  Runtime& runtime_;
  VolumeCatalog& catalog_;
  JournalTable& journals_;
  std::set<VolumeId> affected_ids_;   // It may have deleted volumes.
  std::set<VolumeId> damaged_ids_;    // Likewise.
  std::set<VolumeId> suspected_ids_;  // Likewise.
  std::set<ChunkId> recent_suspects_;
  TimePoint recent_suspects_start_time_ = runtime_.now();
};

// Whether the volume's last audit found lost blocks in the snapshot.
bool is_snapshot_damaged(const VolumeCatalog::Volume& volume, const stored::Snapshot& snapshot);

// One line for `strew status`.
std::string describe_loss_problem(const VolumeCatalog::Volume& volume);
// One line for a volume that list_damaged_volumes returns and that has no loss to accept.
std::string describe_pending_rewrite(const VolumeCatalog::Volume& volume);

}  // namespace strew
