#include "volume/index/volume_loader.h"

#include <ranges>

#include "volume/index/index_runs.h"
#include "volume/loss/lost_records.h"
#include "volume/loss/tentative_tags.h"

namespace strew {
namespace {

constexpr size_t kRecordsPerYield = 1024;
constexpr Duration kMinLoadRetryDelay = 250ms;
constexpr Duration kMaxLoadRetryDelay = 2s;

// The controller marks inherited entries only in the catalog, and an older release may have copied them to the journal.
Result<> copy_ancestors(const Buffer& catalog_root_bytes, wire::VolumeRoot& root) {
  ASSIGN_OR_RETURN(const wire::VolumeRoot catalog_root, decode_root(catalog_root_bytes.span()));
  for (wire::VolumeRoot::UndecidedBlocks& entry : *root.mutable_undecided()) {
    for (const wire::VolumeRoot::UndecidedBlocks& marked : catalog_root.undecided()) {
      if (marked.journal() == entry.journal()) entry.set_ancestor(marked.ancestor());
    }
  }
  return {};
}

// Returns the root in force, and removes the records that it makes irrelevant.
Result<wire::VolumeRoot> select_root(const Buffer& root_bytes, std::vector<Record>& records) {
  const auto last_root = std::ranges::find(records.rbegin(), records.rend(), RecordType::kRoot, &Record::type);
  const bool is_in_journal = last_root != records.rend();
  // A lost root has no payload, which decodes as an empty index. Its record covers all addresses.
  ASSIGN_OR_RETURN(wire::VolumeRoot root, decode_root((is_in_journal ? last_root->payload : root_bytes).span()));
  if (!is_in_journal) root.clear_first_sequence();
  root.clear_writer_history();
  if (is_in_journal && !root.undecided().empty()) RETURN_IF_ERROR(copy_ancestors(root_bytes, root));
  if (is_in_journal && !last_root->is_lost) {
    std::erase_if(records, [&](const Record& record) {
      return record.type == RecordType::kRoot ||
             (record.type == RecordType::kRelocation && record.sequence < root.first_sequence());
    });
  }
  return root;
}

// The repeat of such a write needs no decision.
void tag_last_undecided_writes(std::span<const Record> records, AppliedWrites& applied) {
  BlockSet later_blocks;
  for (const Record& record : std::views::reverse(records)) {
    if (!record.is_undecided || !record.is_tentative || record.is_rewrite) continue;
    if (!later_blocks.overlaps(record.blocks)) {
      for (const WriteTag& tag : record.tags) {
        applied.add_tag(make_tentative_tag(make_last_write_id(tag, record.epoch), record.epoch));
      }
    }
    later_blocks.add(record.blocks);
  }
}

Task<Result<>> replay_records(std::span<const Record> records, VolumeState& state) {
  for (size_t index = 0; index < records.size(); ++index) {
    CO_RETURN_IF_ERROR(state.replay(records[index]));
    if ((index + 1) % kRecordsPerYield == 0) co_await yield_to_io();
  }
  co_return {};
}

}  // namespace

ReadErrorHandler make_read_error_handler(Volume& volume) {
  return std::bind_front(&LossState::handle_read_error, &volume.get_loss());
}

std::shared_ptr<IndexBase> open_base(Volume& volume, const wire::IndexBase& base, ReadErrorHandler handle_error) {
  VolumeContext& context = volume.get_context();
  if (base.chunks().empty()) return nullptr;
  return std::make_shared<IndexBase>(context.services.chunks, context.index_cache, base, std::move(handle_error));
}

Task<Result<>> load_index(Volume& volume, const wire::VolumeRoot& root, VolumeIndex& index,
                          ReadErrorHandler handle_error, IndexAccess access) {
  VolumeContext& context = volume.get_context();
  context.services.runtime.count_event("checkpoint.runs_loaded", root.runs_size());
  index.replace_base(open_base(volume, root.base(), handle_error));
  index.set_split_end_serial(root.split_end_serial());
  co_return co_await load_runs({context.services.chunks, context.index_cache, std::move(handle_error)}, root, index,
                               access);
}

Task<Result<>> load_volume(Volume& volume, Buffer root_bytes, std::vector<Record> records, UndecidedSource source) {
  if (root_bytes.empty() && records.empty()) volume.set_inherited_chunks_checked();
  CO_ASSIGN_OR_RETURN(const wire::VolumeRoot root, select_root(root_bytes, records));
  CO_ASSIGN_OR_RETURN(const BlockSet lost_blocks, find_lost_blocks(records));
  CO_ASSIGN_OR_RETURN(const BlockSet undecided_blocks, find_undecided_blocks(records));
  if (!lost_blocks.get_intervals().empty()) {
    // The root knows nothing of the loss, so the record follows it whichever batch was lost.
    records.push_back(make_extent_record(RecordType::kMapping, make_lost_extents(lost_blocks)));
    records.back().sequence = kNoSequence;
    volume.get_loss().set_unreported_lost_writes(true);
  }
  for (Duration delay = kMinLoadRetryDelay;; delay = std::min(2 * delay, kMaxLoadRetryDelay)) {
    Semaphore::Permit permit = co_await volume.get_context().load_slots.acquire();
    VolumeState state;
    state.set_root(root);
    const Result<> loaded =
        co_await load_index(volume, root, state.get_index(), make_read_error_handler(volume), IndexAccess::kClient);
    CO_RETURN_IF_ERROR(co_await replay_records(records, state));
    tag_last_undecided_writes(records, state.get_applied_writes());
    state.get_undecided().add_entry(source, undecided_blocks);
    volume.install_state(std::move(state));
    if (!loaded && !volume.has_unread_runs()) {
      volume.get_runtime().get_logger().warn("index_run_unreadable volume={} cause=\"{}\"", volume.get_id(),
                                             loaded.error().message);
    }
    volume.set_unread_runs(!loaded);
    if (loaded || volume.get_phase() == Volume::Phase::kClosed) co_return loaded;
    permit = {};
    volume.get_runtime().count_event("checkpoint.load_retried");
    co_await sleep_for(delay);
  }
}

}  // namespace strew
