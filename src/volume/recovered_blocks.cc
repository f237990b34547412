#include "volume/recovered_blocks.h"

#include "journal/recovery/journal_scanner.h"

namespace strew {
namespace {

constexpr Duration kFlushPollInterval = 100ms;

Result<std::shared_ptr<JournalScanner>> get_former_journal(const Volume& volume) {
  if (volume.get_former_journal() != nullptr) return volume.get_former_journal();
  return make_error(ErrorCode::kUnavailable, "volume {} no longer reads its former journal", volume.get_id());
}

Buffer get_block_payload(const Volume& volume, const Record& record, uint64_t address) {
  STREW_CHECK(record.volume == volume.get_id() && record.type == RecordType::kData &&
              record.blocks.overlaps({address, address + 1}));
  return record.payload.slice((address - record.blocks.first) * kBlockBytes, kBlockBytes);
}

}  // namespace

Task<Result<Buffer>> read_recovered_block(Volume& volume, RecoveredBlock block) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<JournalScanner> journal, get_former_journal(volume));
  CO_ASSIGN_OR_RETURN(const Record record, co_await journal->read_record(block.location));
  co_return get_block_payload(volume, record, block.address);
}

Task<Result<>> load_recovered_blocks(Volume& volume) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<JournalScanner> journal, get_former_journal(volume));
  std::vector<RecoveredBlock> blocks = volume.get_state().list_recovered_blocks();
  std::ranges::stable_sort(blocks, {}, &RecoveredBlock::location);
  std::vector<RecordLocation> locations;
  for (const RecoveredBlock& block : blocks) {
    if (locations.empty() || locations.back() != block.location) locations.push_back(block.location);
  }
  std::vector<std::pair<uint64_t, Buffer>> payloads;
  const auto copy_blocks = [&](size_t index, const Record& record) {
    // A slice would keep the whole batch in memory.
    for (const RecoveredBlock& block :
         std::ranges::equal_range(blocks, locations[index], {}, &RecoveredBlock::location))
      payloads.emplace_back(block.address, Buffer::copy_from(get_block_payload(volume, record, block.address).span()));
  };
  CO_RETURN_IF_ERROR(co_await journal->read_records(locations, copy_blocks));
  CO_RETURN_IF_ERROR(get_former_journal(volume));  // The memtable of a closed volume may have been freed.
  volume.set_recovered_payloads(std::move(payloads));
  co_return {};
}

Task<> wait_until_adoptions_are_flushed(Journal& journal) {
  const uint64_t last_sequence = journal.get_last_sequence();
  while (journal.get_length_bytes() > journal.get_length_limit() &&
         journal.get_lanes().get_truncation() <= last_sequence) {
    co_await sleep_for(kFlushPollInterval);
  }
}

}  // namespace strew
