// Keeps the indexes of a journal's volumes within their memory budget: resolves, merges and unloads them.
#pragma once

#include <map>

#include "volume/volume.h"

namespace strew {

class IndexMaintainer {
 public:
  IndexMaintainer(VolumeContext& context, const VolumeMap& volumes) : context_(context), volumes_(volumes) {}

  Task<> run();
  // Frees the memory of a closed volume in steps, once nothing else holds it.
  void retire_volume(std::shared_ptr<Volume> volume) { retired_volumes_.push_back(std::move(volume)); }

 private:
  struct Activity {
    TimePoint last_use_time;
    bool is_busy = false;
    bool is_unloaded = false;
  };
  enum class Job : uint8_t { kMerge, kResolve, kLoadTable, kUnload };

  bool should_merge(const VolumeIndex& index, bool is_idle, uint64_t overlay_bytes) const;
  bool should_resolve(Volume& volume) const;
  Task<> run_job(std::shared_ptr<Volume> volume, Job job);

  VolumeContext& context_;
  const VolumeMap& volumes_;
  std::map<VolumeId, Activity> activities_;
  std::vector<std::shared_ptr<Volume>> retired_volumes_;
  size_t merge_count_ = 0;
};

}  // namespace strew
