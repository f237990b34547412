#include "volume/gc/sweep_publisher.h"

#include "volume/index/index_scan.h"

namespace strew {
namespace {

constexpr Duration kInterval = 500ms;
constexpr size_t kMaxRequestChunkCount = 100'000;

// The watermark comes first. A committed chunk never gains references, so one that the scan misses is dead.
Task<Result<wire::SweepRecord>> make_sweep_record(Volume& volume) {
  wire::SweepRecord record;
  record.set_volume(std::to_underlying(volume.get_id()));
  record.set_watermark(volume.get_sweep_watermark());
  CO_ASSIGN_OR_RETURN(const std::vector<Chunk> chunks, co_await list_chunks(volume));
  volume.check_inherited_chunks(chunks);
  if (volume.get_loss().get_retained_serial() != 0) {
    co_return make_error(ErrorCode::kBusy, "volume {} retains unreferenced chunks for a loss", volume.get_id());
  }
  uint64_t previous_serial = 0;
  for (const Chunk& chunk : chunks) {
    record.add_live_serial_deltas(chunk.id.get_serial() - previous_serial);
    previous_serial = chunk.id.get_serial();
  }
  co_return record;
}

}  // namespace

bool SweepPublisher::is_due(const Volume& volume) const {
  // An adoption may need the space of the chunks that the former owner never committed. It submits records only once
  // the end of the former journal is recorded, and the volume's content is final from then on.
  const bool is_being_adopted =
      volume.get_phase() == Volume::Phase::kRecovered && volume.get_needed_sequence() == kRecoveredSequence;
  if (volume.get_phase() != Volume::Phase::kServing && !is_being_adopted) return false;
  const auto entry = publications_.find(volume.get_id());
  if (entry == publications_.end() || entry->second.epoch != volume.get_epoch()) return true;
  const Publication& last = entry->second;
  if (last.chunk_change_count == volume.get_chunk_change_count() && !last.had_uncommitted_chunks) return false;
  const bool has_missed_deletes = last.missed_delete_count != context_.services.chunks.get_missed_delete_count();
  const Duration interval =
      has_missed_deletes ? context_.settings.prompt_sweep_interval : context_.settings.sweep_interval;
  return context_.services.runtime.now() - last.time >= interval;
}

Task<> SweepPublisher::run() {
  while (true) {
    std::erase_if(publications_, [&](const auto& entry) { return !volumes_.contains(entry.first); });
    wire::PublishSweepRecordsRequest request;
    size_t chunk_count = 0;
    for (auto next = volumes_.begin(); next != volumes_.end() && chunk_count < kMaxRequestChunkCount;) {
      const std::shared_ptr<Volume> volume = (next++)->second;
      if (volume->get_loss().get_retained_serial() != 0) {
        // The record is due when the retention ends. Until then only the check of inherited chunks needs a scan.
        publications_.erase(volume->get_id());
        if (!volume->has_unchecked_chunks()) continue;
      }
      if (!is_due(*volume)) continue;
      const auto last = publications_.find(volume->get_id());
      const bool is_routine = last != publications_.end() && last->second.epoch == volume->get_epoch() &&
                              last->second.missed_delete_count == context_.services.chunks.get_missed_delete_count();
      publications_[volume->get_id()] = {
          volume->get_epoch(), context_.services.runtime.now(), volume->get_chunk_change_count(),
          context_.services.chunks.get_missed_delete_count(), volume->has_uncommitted_chunks()};
      if (Result<wire::SweepRecord> record = co_await make_sweep_record(*volume)) {
        record->set_is_routine(is_routine);
        chunk_count += 1 + record->live_serial_deltas_size();
        *request.add_records() = std::move(*record);
      } else {
        publications_.erase(volume->get_id());
      }
      next = volumes_.upper_bound(volume->get_id());
    }
    if (chunk_count > 0 && !co_await context_.services.controller.call(kPublishSweepRecords, request)) {
      for (const wire::SweepRecord& record : request.records()) publications_.erase(VolumeId{record.volume()});
    }
    co_await sleep_for(kInterval);
  }
}

}  // namespace strew
