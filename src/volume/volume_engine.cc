#include "volume/volume_engine.h"

namespace strew {

VolumeEngine::VolumeEngine(ClusterServices services, const wire::JournalRecord& record, const VolumeSettings& settings)
    : context_(std::make_shared<VolumeContext>(services, record, settings)),
      truncator_(*context_, volumes_),
      garbage_collector_(*context_, volumes_),
      index_maintainer_(*context_, volumes_),
      sweep_publisher_(*context_, volumes_) {}

VolumeEngine::~VolumeEngine() {
  for (const auto& [id, volume] : volumes_) volume->set_phase(Volume::Phase::kClosed);
}

Task<> VolumeEngine::run() {
  TaskScope tasks(context_->services.runtime);
  tasks.spawn(truncator_.run());
  tasks.spawn(garbage_collector_.run());
  tasks.spawn(index_maintainer_.run());
  tasks.spawn(sweep_publisher_.run());
  tasks.spawn(loss_maintainer_.run());
  co_await context_->journal.run([this](const Record& record, uint64_t sequence) { apply_record(record, sequence); });
}

void VolumeEngine::apply_record(const Record& record, uint64_t sequence) {
  const auto entry = volumes_.find(record.volume);
  if (entry != volumes_.end() && entry->second->get_epoch() == record.epoch)
    entry->second->apply_acknowledged(sequence);
  truncator_.notify_growth();
}

std::shared_ptr<Volume> VolumeEngine::add_volume(VolumeId id, uint32_t epoch) {
  std::shared_ptr<Volume>& volume = volumes_[id];
  if (volume != nullptr) volume->set_phase(Volume::Phase::kClosed);
  volume = std::make_shared<Volume>(context_, id, epoch);
  return volume;
}

void VolumeEngine::remove_volume(Volume& volume) {
  volume.set_phase(Volume::Phase::kClosed);
  const auto entry = volumes_.find(volume.get_id());
  if (entry == volumes_.end() || entry->second.get() != &volume) return;
  snapshot_maintainer_.stop_watching(volume);
  volume.get_context().block_cache.remove_reader(volume.get_id());
  index_maintainer_.retire_volume(std::move(volumes_.extract(entry).mapped()));
}

}  // namespace strew
