// One journal, the volumes that are attached to it, and their background work.
#pragma once

#include "volume/gc/garbage_collector.h"
#include "volume/gc/sweep_publisher.h"
#include "volume/index/index_maintainer.h"
#include "volume/journal_truncator.h"
#include "volume/loss/loss_maintainer.h"
#include "volume/snapshot/snapshot_maintainer.h"

namespace strew {

class VolumeEngine {
 public:
  VolumeEngine(ClusterServices services, const wire::JournalRecord& record, const VolumeSettings& settings);
  VolumeEngine(const VolumeEngine&) = delete;
  VolumeEngine& operator=(const VolumeEngine&) = delete;
  // Closes the volumes. Requests that still hold one fail.
  ~VolumeEngine();

  // Returns when the journal is fenced.
  Task<> run();

  const std::shared_ptr<RecoveryMemory>& get_recovery_memory() const { return context_->recovery_memory; }
  Journal& get_journal() { return context_->journal; }
  SweepPublisher& get_sweep_publisher() { return sweep_publisher_; }
  SnapshotMaintainer& get_snapshot_maintainer() { return snapshot_maintainer_; }
  const VolumeMap& get_volumes() const { return volumes_; }

  // Adds a volume in the loading phase, and closes the one that it replaces. An epoch may be used again only if the
  // replaced volume submitted nothing.
  std::shared_ptr<Volume> add_volume(VolumeId id, uint32_t epoch);
  // Returns a volume in the loading phase that shares the caches, and that no background work sees.
  std::shared_ptr<Volume> make_unattached_volume(VolumeId id) { return std::make_shared<Volume>(context_, id, 0); }
  // Closes the volume, and removes it unless it has been replaced.
  void remove_volume(Volume& volume);

 private:
  void apply_record(const Record& record, uint64_t sequence);

  std::shared_ptr<VolumeContext> context_;
  VolumeMap volumes_;
  JournalTruncator truncator_;
  GarbageCollector garbage_collector_;
  IndexMaintainer index_maintainer_;
  SweepPublisher sweep_publisher_;
  SnapshotMaintainer snapshot_maintainer_{context_->services.runtime};
  LossMaintainer loss_maintainer_{*context_, volumes_, snapshot_maintainer_};
};

}  // namespace strew
