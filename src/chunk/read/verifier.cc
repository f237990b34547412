// Each pass lists a volume's chunks, refreshes the map, and checks the chunks that are not yet verified. A failed chunk
// is a problem only if a listing taken after its last check still has it, so GC cannot cause a false report.
#include "chunk/read/verifier.h"

#include <absl/container/btree_map.h>

#include <map>

#include "chunk/cluster_view.h"
#include "chunk/codec/chunk_codec.h"
#include "chunk/fragment_requests.h"
#include "protocol/conversions.h"
#include "protocol/gateway_methods.h"
#include "protocol/node_methods.h"
#include "protocol/view_methods.h"
#include "protocol/volume_methods.h"
#include "runtime/task_scope.h"

namespace strew {
namespace {

constexpr Duration kRetryDelay = 250ms;
constexpr int kMaxReportsPerRequest = 256;

// Re-encodes the data fragments, which also checks that the padding is zero.
Result<> check_consistency(const Chunk& chunk, const StoredFragments& fragments) {
  BufferChain blocks;
  for (size_t index = 0; index < kDataFragmentCount; ++index) append_block_data(chunk, fragments[index], blocks);
  blocks.resize(chunk.block_count);
  const StoredFragments expected =
      get_codec(chunk.code).encode_stored_data(chunk, blocks, get_key_id(chunk, fragments[0].span()));
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (!std::ranges::equal(expected[index], fragments[index])) {
      return make_error(ErrorCode::kCorrupt, "fragment {} is inconsistent with the data fragments", index);
    }
  }
  return {};
}

class Verifier {
 public:
  Verifier(Runtime& runtime, RpcClient& rpc, ControllerClient& controller, VerifierSettings settings)
      : runtime_(runtime),
        rpc_(rpc),
        controller_(controller),
        settings_(std::move(settings)),
        view_(runtime, rpc, controller),
        chunk_slots_(settings_.concurrent_chunk_count) {}

  Task<VerifyReport> run(std::vector<VolumeId> volumes) {
    TaskScope scope(runtime_);
    for (const VolumeId volume : volumes) {
      co_await scope.join(settings_.concurrent_volume_count - 1);
      scope.spawn([this, volume]() -> Task<> {
        const Result<> result = co_await verify_volume(volume);
        if (!result) report_.add_problem(fmt::format("volume {} is not verified: {}", volume, result.error().message));
      });
    }
    co_await scope.join();
    co_return report_;
  }

 private:
  struct Failure {
    std::string cause;
    FragmentSet damaged_fragments;  // Missing or corrupt on a disk that answered.
  };
  using Failures = absl::btree_map<ChunkId, Failure>;

  Task<Result<>> verify_volume(VolumeId volume) {
    CO_ASSIGN_OR_RETURN(std::vector<Chunk> chunks, co_await list_chunks(volume));
    report_.listed_chunk_count += chunks.size();
    for (uint32_t pass = 0; !chunks.empty(); ++pass) {
      CO_RETURN_IF_ERROR(co_await retry_until_timeout<void>([this] { return view_.refresh(); }));
      Failures failures = co_await check_chunks(chunks);
      if (failures.empty()) break;
      runtime_.count_event("verify.chunk_rechecked", failures.size());
      co_await sleep_for(settings_.recheck_delay);
      unresponsive_until_.clear();
      CO_ASSIGN_OR_RETURN(chunks, co_await list_chunks(volume));
      std::erase_if(chunks, [&](const Chunk& chunk) { return !failures.contains(chunk.id); });
      report_.dropped_chunk_count += failures.size() - chunks.size();
      if (pass < settings_.recheck_count) continue;
      report_.damaged_chunk_count += chunks.size();
      for (const Chunk& chunk : chunks) {
        report_.add_problem(fmt::format("volume {} chunk {}.{} at position {:#010x}: {}", volume, chunk.id.epoch,
                                        chunk.id.sequence, chunk.id.position, failures[chunk.id].cause));
      }
      if (settings_.reports_damage) CO_RETURN_IF_ERROR(co_await report_damage(chunks, failures));
      break;
    }
    co_return {};
  }

  Task<Result<>> report_damage(const std::vector<Chunk>& chunks, const Failures& failures) {
    for (size_t index = 0; index < chunks.size();) {
      wire::ReportDamageRequest request;
      for (; index < chunks.size() && request.reports_size() < kMaxReportsPerRequest; ++index) {
        const ChunkId& id = chunks[index].id;
        if (failures.at(id).damaged_fragments.none()) continue;
        wire::DamageReport& report = *request.add_reports();
        report.set_position(id.position);
        report.set_fragment_mask(failures.at(id).damaged_fragments.to_ulong());
        *report.add_corrupt_chunks() = to_wire(id);
      }
      if (request.reports().empty()) break;
      CO_RETURN_IF_ERROR(
          co_await retry_until_timeout<wire::Empty>([&] { return controller_.call(kReportDamage, request); }));
    }
    co_return {};
  }

  template <typename T>
  Task<Result<T>> retry_until_timeout(std::function<Task<Result<T>>()> operation) {
    const TimePoint deadline = runtime_.now() + settings_.locate_timeout;
    while (true) {
      Result<T> result = co_await operation();
      if (result || runtime_.now() >= deadline) co_return result;
      co_await sleep_for(kRetryDelay);
    }
  }

  // Returns this shard's chunks.
  Task<Result<std::vector<Chunk>>> list_chunks(VolumeId volume) {
    std::vector<Chunk> chunks;
    uint64_t first_serial = 0;
    while (true) {
      CO_ASSIGN_OR_RETURN(const wire::ListChunksResponse page, co_await retry_until_timeout<wire::ListChunksResponse>(
                                                                   [&] { return fetch_page(volume, first_serial); }));
      for (const wire::Chunk& message : page.chunks()) {
        CO_ASSIGN_OR_RETURN(const Chunk chunk, from_wire(message));
        if (chunk.id.get_serial() < first_serial) {
          co_return make_error(ErrorCode::kCorrupt, "the chunk list is not in serial order at {}", first_serial);
        }
        first_serial = chunk.id.get_serial() + 1;
        if (chunk.id.position % settings_.shard_count == settings_.shard_index) chunks.push_back(chunk);
      }
      if (!page.has_more()) co_return chunks;
      if (page.chunks().empty()) co_return make_error(ErrorCode::kCorrupt, "the chunk list has an empty page");
    }
  }

  Task<Result<wire::ListChunksResponse>> fetch_page(VolumeId volume, uint64_t first_serial) {
    wire::LocateVolumeRequest locate_request;
    locate_request.set_volume(std::to_underlying(volume));
    locate_request.set_should_attach(true);  // Only a gateway can list its chunks.
    const Result<wire::LocateVolumeResponse> location = co_await controller_.call(kLocateVolume, locate_request);
    if (has_error(location, ErrorCode::kNotFound)) co_return wire::ListChunksResponse();
    if (!location) co_return std::unexpected(location.error());
    if (location->volume().journal() == 0 && location->volume().root().empty()) co_return wire::ListChunksResponse();
    if (location->serving_address().empty()) co_return make_error(ErrorCode::kNotOwner, "no gateway serves it");

    wire::ListChunksRequest request;
    request.set_volume(std::to_underlying(volume));
    request.set_first_serial(first_serial);
    CO_ASSIGN_OR_RETURN(auto reply, co_await rpc_.call(kListChunks, location->serving_address(), request));
    co_return std::move(reply.body);
  }

  Task<Failures> check_chunks(const std::vector<Chunk>& chunks) {
    Failures failures;
    TaskScope scope(runtime_);
    for (const Chunk& chunk : chunks) {
      scope.spawn(record_check(chunk, co_await chunk_slots_.acquire(), failures));
    }
    co_await scope.join();
    co_return failures;
  }

  Task<> record_check(Chunk chunk, Semaphore::Permit /*permit*/, Failures& failures) {
    FragmentSet damaged_fragments;
    if (const Result<> result = co_await check_chunk(chunk, damaged_fragments)) {
      ++report_.verified_chunk_count;
    } else {
      failures[chunk.id] = {result.error().message, damaged_fragments};
    }
    if (settings_.report_progress) settings_.report_progress(report_);
  }

  Task<Result<>> check_chunk(const Chunk& chunk, FragmentSet& damaged_fragments) {
    const std::optional<Range> range = view_.get_map().find_range(chunk.id.position);
    if (!range) co_return make_error(ErrorCode::kNotFound, "no placement range covers it");
    std::vector<Task<Result<Buffer>>> reads;
    reads.reserve(kFragmentCount);
    Layout holders = range->layout;
    for (size_t index = 0; index < kFragmentCount; ++index) {
      reads.push_back(find_fragment(chunk, index, *range, holders[index]));
    }
    const std::vector<Result<Buffer>> results = co_await await_all(std::move(reads));

    StoredFragments fragments;
    std::string causes;
    for (size_t index = 0; index < kFragmentCount; ++index) {
      if (results[index]) {
        fragments[index] = *results[index];
      } else {
        damaged_fragments[index] =
            has_error(results[index], ErrorCode::kNotFound) || has_error(results[index], ErrorCode::kCorrupt);
        causes +=
            fmt::format("; fragment {} on disk {}: {}", index, range->layout[index], results[index].error().message);
      }
    }
    if (!causes.empty()) {
      co_return make_error(ErrorCode::kCorrupt, "{} of {} fragments are valid{}",
                           kFragmentCount - std::ranges::count_if(fragments, &Buffer::empty), kFragmentCount, causes);
    }
    CO_RETURN_IF_ERROR(check_machines(holders));
    co_return check_consistency(chunk, fragments);
  }

  // The target of a move lacks the fragment until it is copied. If a former home has it, holder is set to that disk.
  Task<Result<Buffer>> find_fragment(const Chunk& chunk, size_t index, const Range& range, DiskId& holder) {
    Result<Buffer> fragment = co_await read_fragment(chunk, index, range.layout[index]);
    if (!has_error(fragment, ErrorCode::kNotFound)) co_return fragment;
    for (const FormerHome& home : range.former_homes) {
      if (home.fragment_index != index) continue;
      Result<Buffer> former_fragment = co_await read_fragment(chunk, index, home.disk);
      if (!former_fragment) continue;
      holder = home.disk;
      co_return former_fragment;
    }
    co_return fragment;
  }

  Task<Result<Buffer>> read_fragment(const Chunk& chunk, size_t index, DiskId disk) {
    const wire::DiskInfo* info = view_.find_disk(disk);
    if (info == nullptr) co_return make_error(ErrorCode::kNotFound, "the disk is unknown");
    // Without this, each chunk on an unresponsive disk would cost a whole timeout.
    if (const auto entry = unresponsive_until_.find(disk);
        entry != unresponsive_until_.end() && runtime_.now() < entry->second) {
      co_return make_error(ErrorCode::kTimeout, "the disk did not answer an earlier read");
    }
    const auto request =
        make_read_request(disk, chunk.id, index, std::array{get_whole_fragment_run(chunk)}, wire::TRAFFIC_SCRUB);
    const CallOptions options{.timeout = settings_.read_timeout,
                              .channel = Channel::kBackground,
                              .priority = to_priority(wire::TRAFFIC_SCRUB)};
    const auto reply = co_await rpc_.call(kReadFragment, info->address(), request, options);
    if (has_error(reply, ErrorCode::kTimeout)) unresponsive_until_[disk] = runtime_.now() + settings_.read_timeout;
    if (!reply) co_return std::unexpected(reply.error());
    Buffer stored = flatten(reply->payload);
    report_.read_bytes += stored.size();
    CO_RETURN_IF_ERROR(verify_stored_fragment(chunk, index, stored.span()));
    co_return stored;
  }

  // Requires that the view has every disk of the layout.
  Result<> check_machines(const Layout& layout) const {
    std::map<uint32_t, DiskId> disks_by_machine;
    for (const DiskId disk : layout) {
      const auto [entry, is_new] = disks_by_machine.emplace(view_.find_disk(disk)->machine(), disk);
      if (is_new) continue;
      return make_error(ErrorCode::kConflict, "disks {} and {} are both on machine {}", entry->second, disk,
                        entry->first);
    }
    return {};
  }

  Runtime& runtime_;
  RpcClient& rpc_;
  ControllerClient& controller_;
  const VerifierSettings settings_;
  ClusterView view_;
  Semaphore chunk_slots_;
  std::map<DiskId, TimePoint> unresponsive_until_;
  VerifyReport report_;
};

}  // namespace

void VerifyReport::add_problem(std::string problem) {
  ++problem_count;
  if (problems.size() < kMaxListedProblems) problems.push_back(std::move(problem));
}

void VerifyReport::merge(const VerifyReport& other) {
  listed_chunk_count += other.listed_chunk_count;
  verified_chunk_count += other.verified_chunk_count;
  dropped_chunk_count += other.dropped_chunk_count;
  damaged_chunk_count += other.damaged_chunk_count;
  read_bytes += other.read_bytes;
  problem_count += other.problem_count - other.problems.size();
  for (const std::string& problem : other.problems) add_problem(problem);
}

Task<VerifyReport> verify_volumes(Runtime& runtime, RpcClient& rpc, ControllerClient& controller,
                                  std::vector<VolumeId> volumes, VerifierSettings settings) {
  STREW_CHECK(settings.shard_index < settings.shard_count);
  STREW_CHECK(settings.concurrent_chunk_count > 0 && settings.concurrent_volume_count > 0);
  Verifier verifier(runtime, rpc, controller, std::move(settings));
  co_return co_await verifier.run(std::move(volumes));
}

}  // namespace strew
