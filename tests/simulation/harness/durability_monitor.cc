#include "tests/simulation/harness/durability_monitor.h"

#include <cstring>

#include "protocol/conversions.h"
#include "protocol/node_methods.h"
#include "rpc/frame.h"
#include "tests/simulation/harness/machine_matching.h"

namespace strew {
namespace {

// Stated here again, so that a change to the product's constant fails the check.
constexpr size_t kPromisedMachineCount = 10;
constexpr size_t kMaxUnmarkedDecodingSliceCount = 3;
// A slice that has not reached a device by then was refused or lost.
constexpr Duration kSliceTimeout = 120s;

bool contains_bytes(Bytes data, Bytes pattern) { return to_string_view(data).contains(to_string_view(pattern)); }

// A fragment ends with the checksum of its last block, and its last device write pads that with zeros.
uint32_t get_last_nonzero_word(Bytes data) {
  uint32_t word = 0;
  for (size_t end = data.size(); end >= sizeof(word) && word == 0; end -= sizeof(word)) {
    std::memcpy(&word, &data[end - sizeof(word)], sizeof(word));
  }
  return word;
}

// A slice starts with its checksum, and then names its journal and sequence. The disk's framing splits at most one.
bool contains_slice(Bytes data, Bytes slice) {
  return contains_bytes(data, slice.first(6)) || contains_bytes(data, slice.subspan(8, 16));
}

}  // namespace

// The first send of a connection is the handshake, and each later one holds whole frames.
SimulatedNetwork::SendObserver DurabilityMonitor::observe_connection(size_t machine_index) {
  return [this, machine_index, is_handshake = true, requests = PartialRequests()](const BufferChain& chain) mutable {
    if (!std::exchange(is_handshake, false)) observe_frames(machine_index, flatten(chain), requests);
  };
}

void DurabilityMonitor::observe_frames(size_t machine_index, const Buffer& data, PartialRequests& requests) {
  ++send_count_;
  for (size_t offset = 0; offset < data.size();) {
    const FrameHeader header = decode_frame_header(data.span().subspan(offset)).value();
    const bool has_payload =
        header.type == FrameType::kPiece || (header.type == FrameType::kRequest && !header.is_paced());
    const Buffer body = data.slice(offset + kFrameHeaderBytes, header.body_bytes);
    const Buffer payload = data.slice(offset + kFrameHeaderBytes + body.size(), has_payload ? header.payload_bytes : 0);
    offset += kFrameHeaderBytes + body.size() + payload.size();
    if (header.type == FrameType::kRequest) {
      requests[header.call_id] = {header, body};
      ++request_counts_[header.code];
    }
    if (!has_payload) continue;
    PartialRequest& request = requests.at(header.call_id);
    request.payload.push_back(payload);
    if (get_total_size(request.payload) < request.header.payload_bytes) continue;
    observe_request(machine_index, request.header.code, request.body.span(), flatten(request.payload));
    requests.erase(header.call_id);
  }
}

void DurabilityMonitor::observe_request(size_t machine_index, uint16_t method_number, Bytes body,
                                        const Buffer& payload) {
  if (request_observer_) request_observer_(method_number, body, payload);
  if (method_number == kAppendSlice.number) {
    wire::AppendSliceRequest request;
    STREW_CHECK(request.ParseFromArray(body.data(), static_cast<int>(body.size())));
    slice_targets_[{JournalId{request.target().journal()}, request.sequence()}].emplace(
        DiskId{request.target().disk()}, LaneId{request.target().lane()});
    if (request.is_spare()) return;
    Stripe& stripe = batches_[{request.target().journal(), request.sequence(), request.target().lane()}];
    if (stripe.is_complete) return;
    stripe.journal = JournalId{request.target().journal()};
    stripe.sequence = request.sequence();
    if (!stripe.is_durable) stripe.slices.push_back(payload);
    first_send_times_.try_emplace({stripe.journal, stripe.sequence}, events_.get_time());
    pending_slices_[machine_index].push_back({&stripe, payload, events_.get_time()});
  } else if (method_number == kWriteFragment.number) {
    wire::WriteFragmentRequest request;
    STREW_CHECK(request.ParseFromArray(body.data(), static_cast<int>(body.size())));
    sent_fragments_[from_wire(request.chunk().id())].push_back(
        {request.fragment_index(), {machine_index, get_last_nonzero_word(payload.span())}, events_.get_time()});
  }
}

void DurabilityMonitor::observe_device_write(size_t machine_index, const SimulatedDisk& disk, Bytes data) {
  durable_fragments_.emplace(machine_index, get_last_nonzero_word(data));
  std::erase_if(pending_slices_[machine_index], [&](const PendingSlice& slice) {
    Stripe& stripe = *slice.stripe;
    if (stripe.is_complete) return true;
    if (!contains_slice(data, slice.data.span())) return events_.get_time() - slice.send_time > kSliceTimeout;
    add_durable_slice(stripe, machine_index, disk);
    return true;
  });
}

void DurabilityMonitor::observe_disk_move(size_t machine_index, const SimulatedDisk& disk) {
  for (auto& [key, stripe] : batches_) {
    if (stripe.machines_by_disk.contains(&disk)) {
      add_durable_slice(stripe, machine_index, disk);
    }
  }
}

void DurabilityMonitor::add_durable_slice(Stripe& stripe, size_t machine_index, const SimulatedDisk& disk) {
  stripe.machines_by_disk[&disk].insert(machine_index);
  if (stripe.machines_by_disk.size() < kPromisedMachineCount) return;
  const size_t machine_count = count_matched_machines(stripe.machines_by_disk);
  stripe.is_complete = machine_count == kFragmentCount;
  if (stripe.is_complete) stripe.machines_by_disk.clear();
  if (machine_count < kPromisedMachineCount) return;
  if (!std::exchange(stripe.is_durable, true)) process_durable_batch(stripe);
  stripe.slices.clear();
  if (!stripe.is_complete || stripe.decoding_slice_count > kMaxUnmarkedDecodingSliceCount) return;
  std::multimap<uint64_t, Record>& unmarked = unmarked_writes_[stripe.journal];
  for (auto [entry, end] = unmarked.equal_range(stripe.sequence); entry != end; ++entry) {
    mark_durable(entry->second.volume, entry->second.blocks, first_send_times_.at({stripe.journal, stripe.sequence}));
  }
  unmarked.erase(stripe.sequence);
}

size_t DurabilityMonitor::count_durable_machines(const std::vector<SentFragment>& fragments) const {
  std::map<uint32_t, std::set<size_t>> machines_by_index;
  for (const auto& [index, signature, send_time] : fragments) {
    if (durable_fragments_.contains(signature)) machines_by_index[index].insert(signature.first);
  }
  return count_matched_machines(machines_by_index);
}

Result<> DurabilityMonitor::check_stripes_complete(Duration start_time) const {
  std::set<std::pair<JournalId, uint64_t>> complete_batches;
  for (const auto& [key, stripe] : batches_) {
    if (stripe.is_complete) complete_batches.emplace(stripe.journal, stripe.sequence);
  }
  for (const auto& [batch, send_time] : first_send_times_) {
    if (send_time < start_time || complete_batches.contains(batch)) continue;
    return make_error(ErrorCode::kBusy, "journal={} sequence={} is incomplete", batch.first, batch.second);
  }
  for (const auto& [chunk, fragments] : sent_fragments_) {
    if (fragments.empty() || fragments.front().send_time < start_time) continue;
    if (count_durable_machines(fragments) == kFragmentCount) continue;
    return make_error(ErrorCode::kBusy, "chunk serial={} is incomplete", chunk.get_serial());
  }
  return {};
}

void DurabilityMonitor::check_durable_chunk(VolumeId volume, const ChunkId& chunk) {
  committed_chunks_.insert(chunk);
  const size_t machine_count = count_durable_machines(sent_fragments_[chunk]);
  if (machine_count >= kPromisedMachineCount) return;
  report_violation_(fmt::format("P1 violated: volume={} refers to chunk serial={}, durable on {} machines", volume,
                                chunk.get_serial(), machine_count));
}

void DurabilityMonitor::process_durable_batch(Stripe& stripe) {
  BatchSlices batch;
  for (const Buffer& slice : stripe.slices) {
    // A request does not carry the slice's index. The checksum matches only the right one.
    for (size_t index = 0; index < kFragmentCount && !batch.is_decodable(); ++index) {
      if (!batch.get_indexes()[index] && batch.add_slice(stripe.journal, stripe.sequence, index, slice)) break;
    }
  }
  if (!batch.is_decodable()) {
    report_violation_(fmt::format("journal={} sequence={} is not decodable", stripe.journal, stripe.sequence));
    return;
  }
  stripe.decoding_slice_count = batch.get_indexes().count();
  std::multimap<uint64_t, Record>& unmarked = unmarked_writes_[stripe.journal];
  for (const Record& record : batch.decode_stored_records()) {
    if (record.type == RecordType::kData || record.type == RecordType::kMapping)
      committed_batches_[{stripe.journal, stripe.sequence}].insert(record.volume);
    if (record.type == RecordType::kData && stripe.decoding_slice_count > 1) {
      unmarked.emplace(stripe.sequence, record);
    } else {
      process_durable_record(record, first_send_times_.at({stripe.journal, stripe.sequence}));
    }
  }
  uint64_t& marked_end = marked_ends_[stripe.journal];
  marked_end = std::max(marked_end, batch.get_header().quorum_end);
  for (; !unmarked.empty() && unmarked.begin()->first < marked_end; unmarked.erase(unmarked.begin())) {
    const auto& [sequence, record] = *unmarked.begin();
    mark_durable(record.volume, record.blocks, first_send_times_.at({stripe.journal, sequence}));
  }
}

void DurabilityMonitor::process_durable_record(const Record& record, Duration send_time) {
  if (record.type == RecordType::kData) mark_durable(record.volume, record.blocks, send_time);
  if (record.type != RecordType::kMapping && record.type != RecordType::kRelocation) return;
  const std::vector<Extent> extents = decode_extents(record.payload.span()).value();
  for (const Extent& extent : extents) {
    if (extent.kind == Extent::Kind::kStored) check_durable_chunk(record.volume, extent.chunk.id);
    if (record.type == RecordType::kMapping) mark_durable(record.volume, extent.blocks, send_time);
  }
}

void DurabilityMonitor::mark_durable(VolumeId volume, BlockRange blocks, Duration send_time) {
  for (auto& [request_id, write] : pending_writes_) {
    if (write.request.volume != volume || write.start_time > send_time) continue;
    std::set<uint64_t>& undurable = write.undurable_blocks;
    undurable.erase(undurable.lower_bound(blocks.first), undurable.lower_bound(blocks.end));
  }
}

void DurabilityMonitor::record_write_start(const ClientRequest& request) {
  PendingWrite& write = pending_writes_[request.id] = {request, events_.get_time()};
  for (uint64_t block = request.offset / kBlockBytes; block * kBlockBytes < request.offset + request.size_bytes;
       ++block) {
    write.undurable_blocks.insert(block);
  }
}

void DurabilityMonitor::record_write_end(const ClientRequest& request, bool is_acknowledged) {
  const std::set<uint64_t> blocks = std::move(pending_writes_.extract(request.id).mapped().undurable_blocks);
  if (!is_acknowledged || blocks.empty()) return;
  report_violation_(fmt::format("P1 violated: request={} was acknowledged before volume={} block={} was on {} machines",
                                request.id, request.volume, *blocks.begin(), kPromisedMachineCount));
}

}  // namespace strew
