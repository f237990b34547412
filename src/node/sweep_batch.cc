#include "node/sweep_batch.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>

namespace strew {
namespace {

using google::protobuf::io::CodedInputStream;

constexpr size_t kSerialsPerSample = 32;
constexpr size_t kSerialsPerStep = 32768;

CodedInputStream open_deltas(const std::string& deltas, size_t offset) {
  return CodedInputStream(reinterpret_cast<const uint8_t*>(deltas.data()) + offset,
                          static_cast<int>(deltas.size() - offset));
}

}  // namespace

bool SweepBatch::Volume::is_live(uint64_t serial) const {
  const auto next_sample = std::ranges::upper_bound(samples, serial, {}, &Sample::serial);
  if (next_sample == samples.begin()) return false;
  auto [live_serial, offset] = *std::prev(next_sample);
  CodedInputStream input = open_deltas(deltas, offset);
  for (uint64_t delta = 0; live_serial < serial && input.ReadVarint64(&delta);) live_serial += delta;
  return live_serial == serial;
}

Task<> SweepBatch::add_record(wire::SweepRecord& record) {
  Volume volume{record.watermark(), std::move(*record.mutable_live_serial_deltas())};
  size_bytes_ += sizeof(Volume) + volume.deltas.size();
  volume.samples.reserve(volume.deltas.size() / kSerialsPerSample + 1);
  CodedInputStream input = open_deltas(volume.deltas, 0);
  uint64_t serial = 0;
  for (size_t count = 0, offset = 0; offset < volume.deltas.size();) {
    uint64_t delta = 0;
    if (!input.ReadVarint64(&delta) || delta > UINT64_MAX - serial) co_return;
    serial += delta;
    offset = input.CurrentPosition();
    if (count % kSerialsPerSample == 0) volume.samples.push_back({serial, offset});
    if (++count % kSerialsPerStep == 0) co_await yield_to_io();
  }
  volume_filter_.set(record.volume() % kFilterBits);
  Volume& stored = volumes_[VolumeId{record.volume()}];
  if (volume.watermark >= stored.watermark) stored = std::move(volume);
}

Task<> SweepBatch::add_page(wire::GetSweepRecordsResponse page) {
  for (wire::SweepRecord& record : *page.mutable_records()) co_await add_record(record);
  for (int index = 0; index + 1 < page.deleted_volume_runs_size(); index += 2) {
    uint32_t first = page.deleted_volume_runs(index);
    uint32_t last = page.deleted_volume_runs(index + 1);
    if (first > last) continue;
    for (uint64_t volume = first; volume <= last && volume - first < kFilterBits; ++volume) {
      volume_filter_.set(volume % kFilterBits);
    }
    for (auto run = deleted_runs_.lower_bound(first); run != deleted_runs_.end() && run->second <= last;
         run = deleted_runs_.erase(run)) {
      first = std::min(first, run->second);
      last = std::max(last, run->first);
    }
    deleted_runs_[last] = first;
  }
}

bool SweepBatch::is_garbage(const ChunkId& id) const {
  const auto run = deleted_runs_.lower_bound(std::to_underlying(id.volume));
  if (run != deleted_runs_.end() && run->second <= std::to_underlying(id.volume)) return true;
  const auto volume = volumes_.find(id.volume);
  return volume != volumes_.end() && id.get_serial() < volume->second.watermark &&
         !volume->second.is_live(id.get_serial());
}

}  // namespace strew
