#include "volume/gc/sweep_publisher.h"

#include <google/protobuf/io/coded_stream.h>

#include <array>

#include "protocol/volume_methods.h"
#include "volume/index/index_scan.h"

namespace strew {
namespace {

constexpr Duration kInterval = 500ms;
constexpr size_t kMaxRequestBytes = 128 * kKiB;
constexpr size_t kChunksPerStep = 16384;
constexpr size_t kMaxVarintBytes = 10;
// A scan takes about 30 ns and reads 8 bytes per extent, so the interval between two grows with the index.
constexpr Duration kPromptIntervalPerExtent = 2us;
constexpr Duration kRoutineIntervalPerExtent = 1ms;
// After a leader change or a cold start, thousands of gateways send at once.
constexpr Duration kSendTimePerByte = 125us;

// A record would let sweep delete the chunks that a loss retains without a reference.
bool has_unlisted_chunks(Volume& volume) {
  return volume.get_loss().get_retained_serial() != 0 ||
         volume.get_shared_chunks().get_retained().get_unlisted_end_serial() != 0;
}

// The watermark comes first. A committed chunk never gains references, so one that the scan misses is dead.
Task<Result<wire::SweepRecord>> make_sweep_record(Volume& volume) {
  wire::SweepRecord record;
  record.set_volume(std::to_underlying(volume.get_id()));
  record.set_watermark(volume.get_sweep_watermark());
  CO_ASSIGN_OR_RETURN(const std::vector<Chunk> chunks, co_await list_chunks(volume));
  volume.check_inherited_chunks(chunks);
  if (has_unlisted_chunks(volume)) {
    co_return make_error(ErrorCode::kBusy, "volume {} retains unreferenced chunks for a loss", volume.get_id());
  }
  std::string& deltas = *record.mutable_live_serial_deltas();
  deltas.reserve(chunks.size() + chunks.size() / 8 + kMaxVarintBytes);
  uint64_t previous_serial = 0;
  for (size_t count = 0; const Chunk& chunk : chunks) {
    const uint64_t delta = chunk.id.get_serial() - std::exchange(previous_serial, chunk.id.get_serial());
    std::array<uint8_t, kMaxVarintBytes> varint{};
    deltas.append(varint.data(), google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(delta, varint.data()));
    if (++count % kChunksPerStep == 0) co_await yield_to_io();
  }
  volume.get_runtime().count_event("sweep.index_scanned");
  co_return record;
}

}  // namespace

void SweepPublisher::republish_all() {
  for (auto& [id, publication] : publications_) publication.is_sent = false;
}

bool SweepPublisher::is_scan_due(Volume& volume) const {
  // An adoption may need the space of the chunks that the former owner never committed. It submits records only once
  // the end of the former journal is recorded, and without tentative records the volume's content is final from then
  // on.
  const bool is_being_adopted = volume.get_phase() == Volume::Phase::kRecovered && !volume.has_tentative_records() &&
                                volume.is_appending_recovered_content();
  if (volume.get_phase() != Volume::Phase::kServing && !is_being_adopted) return false;
  const auto entry = publications_.find(volume.get_id());
  if (entry == publications_.end() || entry->second.epoch != volume.get_epoch()) return true;
  const Publication& last = entry->second;
  // The revision advances when a chunk that repair cannot decode has been audited. As garbage, it holds its range.
  const bool was_audited = last.loss_revision != volume.get_loss().get_recorded().revision();
  if (last.chunk_change_count == volume.get_chunk_change_count() && !last.had_uncommitted_chunks && !was_audited)
    return false;
  const uint64_t extent_count = volume.get_state().get_index().get_extent_count();
  const Duration interval =
      was_audited || last.missed_delete_count != context_.services.chunks.get_missed_delete_count()
          ? std::max<Duration>(context_.settings.prompt_sweep_interval, kPromptIntervalPerExtent * extent_count)
          : std::max<Duration>(context_.settings.sweep_interval, kRoutineIntervalPerExtent * extent_count);
  return context_.services.runtime.now() - last.time >= interval;
}

Task<> SweepPublisher::update_record(Volume& volume) {
  Publication next{volume.get_epoch(),
                   context_.services.runtime.now(),
                   volume.get_chunk_change_count(),
                   context_.services.chunks.get_missed_delete_count(),
                   volume.has_uncommitted_chunks(),
                   volume.get_loss().get_recorded().revision()};
  const auto last = publications_.extract(volume.get_id());
  Result<wire::SweepRecord> record = co_await make_sweep_record(volume);
  if (!record) co_return;
  next.record = std::move(*record);
  next.record.set_is_routine(last && last.mapped().epoch == next.epoch &&
                             last.mapped().missed_delete_count == next.missed_delete_count &&
                             last.mapped().loss_revision == next.loss_revision);
  publications_[volume.get_id()] = std::move(next);
}

bool SweepPublisher::is_send_due(Publication& publication) {
  const TimePoint now = context_.services.runtime.now();
  wire::SweepRecord& record = publication.record;
  if (!record.is_routine() && publication.is_sent && now - publication.time >= context_.settings.sweep_interval) {
    record.set_is_routine(true);
    publication.is_sent = false;
  }
  // The leader of a very large cluster keeps only a changing part of the records.
  if (record.is_routine() && now - publication.send_time >= context_.settings.sweep_interval)
    publication.is_sent = false;
  TimePoint& next_send_time = record.is_routine() ? next_routine_time_ : next_urgent_time_;
  if (publication.is_sent || now < next_send_time) return false;
  next_send_time = std::max(next_send_time, now - kInterval) + kSendTimePerByte * record.ByteSizeLong();
  publication.send_time = now;
  return true;
}

Task<> SweepPublisher::run() {
  while (true) {
    std::erase_if(publications_, [&](const auto& entry) { return !volumes_.contains(entry.first); });
    wire::PublishSweepRecordsRequest request;
    size_t request_bytes = 0;
    for (auto next = volumes_.begin(); next != volumes_.end() && request_bytes < kMaxRequestBytes;) {
      const std::shared_ptr<Volume> volume = (next++)->second;
      if (has_unlisted_chunks(*volume)) {
        // The record is due when the retention ends. Until then only the check of inherited chunks needs a scan.
        publications_.erase(volume->get_id());
        if (!volume->has_unchecked_chunks()) continue;
      }
      if (is_scan_due(*volume)) {
        co_await update_record(*volume);
        next = volumes_.upper_bound(volume->get_id());
      }
      const auto entry = publications_.find(volume->get_id());
      if (entry == publications_.end() || !is_send_due(entry->second)) continue;
      entry->second.is_sent = true;
      request_bytes += entry->second.record.ByteSizeLong();
      *request.add_records() = entry->second.record;
    }
    if (request_bytes > 0 && !co_await context_.services.controller.call(kPublishSweepRecords, request)) {
      for (const wire::SweepRecord& record : request.records()) {
        Publication& publication = publications_.at(VolumeId{record.volume()});
        publication.is_sent = false;
        // No node has had the chance to pull an urgent record yet, so it must not age.
        if (!record.is_routine()) publication.time = context_.services.runtime.now();
      }
    }
    co_await sleep_for(kInterval);
  }
}

}  // namespace strew
