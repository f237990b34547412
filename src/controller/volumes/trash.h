// How long deleted volumes can be restored, and which of them are purged when space is short.
//
// Invariants:
// - Without a command or a shortage of space, an entry stays for at least trash_retention. Its age counts only the time
//   for which a leader has served, so neither a wrong wall clock nor an outage shortens it.
// - Entries are purged in the order of their deletion, but a shortage first takes those of the tenant that has grown
//   most. It skips those whose purge is not known to free space.
#pragma once

#include "controller/volumes/volume_catalog.h"

namespace strew {

enum class PurgeCause : uint8_t { kCommand, kExpiry, kClusterFull, kUrgentRepair };

class Trash {
 public:
  // Raw bytes, estimated from the volumes' stored_bytes.
  struct Usage {
    uint64_t entry_bytes = 0;
    uint64_t retained_bytes = 0;  // Of the purged volumes that still have clones.
  };
  struct Shortage {
    PurgeCause cause = PurgeCause::kClusterFull;
    uint64_t used_bytes = 0;
    uint64_t capacity_bytes = 0;
    uint64_t waiting_bytes = 0;  // Of the writes in progress, before coding.
    uint64_t written_bytes = 0;  // Of all completed writes, before coding. Only its increase matters.
    Duration longest_wait{};
  };

  Trash(Runtime& runtime, const ControllerSettings& settings, LeaderStore& store, VolumeCatalog& catalog)
      : runtime_(runtime), settings_(settings), store_(store), catalog_(catalog) {}

  // Follows the load of the catalog.
  Task<Result<>> load();

  void delete_volume(const VolumeCatalog::Volume& volume, bool is_permanent, uint64_t unix_seconds);
  // name is NAME~ID, or the name that the volume had. If several had it, it fails unless accepts_newest.
  Result<const VolumeCatalog::Volume*> find_entry(const std::string& name, bool accepts_newest,
                                                  const std::string& caller_tenant) const;
  void purge_entry(const VolumeCatalog::Volume& volume, PurgeCause cause);
  Duration get_remaining_retention(const VolumeCatalog::Volume& volume) const;
  Usage sum_usage() const;
  // The raw bytes that purges for a shortage are known to free.
  uint64_t sum_purgeable_bytes() const;

  // Both are called at each tick of a serving leader.
  void advance_clock(Duration elapsed);
  void relieve_shortage(const std::optional<Shortage>& shortage);

 private:
  using BytesByTenant = std::map<std::string, int64_t>;

  BytesByTenant sum_tenant_bytes() const;
  std::optional<std::string> find_growing_tenant() const;
  bool may_free_space(const VolumeCatalog::Volume& volume) const;
  uint64_t estimate_freed_snapshot_bytes(const VolumeCatalog::Volume& volume) const;
  // Both return the estimated raw bytes. Without tenant, the first takes the entries of all.
  uint64_t purge_entries_without_clones(uint64_t target_bytes, const std::optional<std::string>& tenant,
                                        PurgeCause cause);
  uint64_t purge_for_space(uint64_t target_bytes, PurgeCause cause);

  Runtime& runtime_;
  const ControllerSettings& settings_;
  LeaderStore& store_;
  VolumeCatalog& catalog_;
  Duration clock_{};
  Duration stored_clock_{};
  // The two latest samples of sum_tenant_bytes, the older one first.
  std::array<BytesByTenant, 2> tenant_samples_;
  std::optional<Duration> sample_clock_;

  // The state of the latest purge for space.
  TimePoint shortage_time_ = TimePoint::min();  // The latest tick with a shortage.
  TimePoint sufficiency_time_;                  // The tick before the present shortage.
  TimePoint purge_time_ = TimePoint::min();
  // The next purge waits until the first, which a fall of the usage postpones up to the second.
  TimePoint reclamation_end_time_ = TimePoint::min();
  TimePoint reclamation_deadline_ = TimePoint::min();
  uint64_t min_used_bytes_ = 0;
  uint64_t step_bytes_ = 0;
  uint64_t purged_bytes_per_waiting_byte_ = 0;
  // The Shortage::written_bytes at which writes have used the space of that purge.
  std::optional<uint64_t> consumption_written_bytes_;
};

}  // namespace strew
