// Compares the replay, the resolver and the list of needed journals with a plain map, over seeded sequences of writes,
// flushes, roots, handoffs and takeovers. Each record is a batch, and any window of batches may be undecided.
#include <gmock/gmock.h>

#include <random>

#include "volume/loss/loss_reports.h"
#include "volume/loss/lost_records.h"
#include "volume/loss/undecided_resolver.h"

namespace strew {
namespace {

Result<std::vector<Record>> list_kept_writes(const RecoveredJournal& decided, VolumeId volume,
                                             const UndecidedBlocks::Entry& entry) {
  return extract_last_writes(list_kept_records(decided, volume, entry), entry.blocks);
}

constexpr uint64_t kUndecidedVolumeBlocks = 3;
constexpr VolumeId kVolume{5};

Record make_data_record(BlockRange blocks, uint8_t value) {
  const Buffer payload = Buffer::allocate(blocks.get_count() * kBlockBytes);
  std::ranges::fill(payload, value);
  return {.blocks = blocks, .payload = payload};
}

// The chunk's sequence is the content of its only block.
Extent make_stored_extent(uint64_t block, uint8_t value) {
  return {{block, block + 1}, Extent::Kind::kStored, {.id = {.volume = kVolume, .sequence = value}, .block_count = 1}};
}

uint8_t read_value(const VolumeState& state, uint64_t block) {
  uint8_t value = 0;
  state.visit_sources({block, block + 1}, [&](const BlockSource& source) {
    const Extent* extent = std::get_if<Extent>(&source);
    EXPECT_TRUE(extent == nullptr || extent->kind != Extent::Kind::kLost);
    value = extent != nullptr ? extent->chunk.id.sequence : std::get<Buffer>(source).data()[0];
    return true;
  });
  return value;
}

std::vector<Extent> list_index(const VolumeState& state, const BlockSet& excluded_blocks) {
  std::vector<Extent> extents;
  excluded_blocks.visit_gaps({0, kUndecidedVolumeBlocks}, [&](BlockRange gap) {
    state.get_index().visit_extents(gap, [&](const Extent& extent) {
      extents.push_back(extent);
      return true;
    });
  });
  return extents;
}

class RandomHistory {
 public:
  explicit RandomHistory(uint64_t seed) : random_(seed) {
    allowed_values_.fill({0});
    record_.set_size_bytes(kUndecidedVolumeBlocks * kBlockBytes);
    loss_.apply_record(record_);
    open_journal();
    // Each history omits some kinds of steps, which makes long sequences of the others likelier.
    for (uint64_t kind = 0; kind < 16; ++kind) {
      if (kind == 15 || draw_between(0, 2) > 0) step_kinds_.insert(step_kinds_.end(), draw_between(1, 3), kind);
    }
  }

  void run_step() {
    switch (step_kinds_[draw_between(0, step_kinds_.size() - 1)]) {
      case 0:
      case 1:
        return write_blocks();
      case 2:
        return flush_memtable();
      case 3:
        return carry_memtable();
      case 4:
        return carry_index();
      case 5:
      case 6:
        return resolve_newest_entry();
      case 7:
        return report_journals(Adoption::kRecorded);
      case 8:
        return truncate_journal();
      case 9:
      case 10:
        return take_over();
      case 11:
        return hand_off();
      default:
        return acknowledge_batches(draw_between(first_unacknowledged_, get_next_sequence()));
    }
  }

  void resolve_all_entries() {
    do {
      acknowledge_batches(get_next_sequence());
      resolve_newest_entry();
    } while (!state_.get_undecided().get_entries().empty() && !testing::Test::HasFailure());
    acknowledge_batches(get_next_sequence());
  }

 private:
  struct Batch {
    Record record;
    uint64_t commit = 0;
    std::optional<uint8_t> client_value;
  };
  struct ModelJournal {
    std::vector<Batch> batches{1};  // By sequence, which starts at 1.
    uint64_t truncation = 1;
    uint64_t kept_end = 0;
  };

  uint64_t draw_between(uint64_t min, uint64_t max) { return min + random_() % (max - min + 1); }
  ModelJournal& get_journal() { return journals_.at(journal_id_); }
  uint64_t get_next_sequence() { return get_journal().batches.size(); }

  void open_journal() {
    journals_[++journal_id_];
    first_unacknowledged_ = 1;
    resolution_.reset();
    has_pending_root_ = false;
  }

  void submit_record(Record record, std::optional<uint8_t> client_value = std::nullopt) {
    record.sequence = get_next_sequence();
    state_.add_pending(record, nullptr);
    get_journal().batches.push_back({std::move(record), first_unacknowledged_, client_value});
  }

  void check_reads(const BlockSet& excluded_blocks = {}) {
    for (uint64_t block = 0; block < kUndecidedVolumeBlocks; ++block) {
      if (state_.get_undecided().overlaps({block, block + 1}) || excluded_blocks.overlaps({block, block + 1})) continue;
      const uint8_t value = read_value(state_, block);
      EXPECT_THAT(allowed_values_.at(block), testing::Contains(value)) << "block " << block;
      allowed_values_.at(block) = {value};
    }
  }

  void acknowledge_batches(uint64_t end_sequence) {
    for (; first_unacknowledged_ < end_sequence; ++first_unacknowledged_) {
      const Batch& batch = get_journal().batches[first_unacknowledged_];
      state_.apply_pending(first_unacknowledged_);
      for (uint64_t block = batch.record.blocks.first; batch.client_value && block < batch.record.blocks.end; ++block) {
        allowed_values_.at(block) = {*batch.client_value};
      }
      if (batch.record.type != RecordType::kRoot) continue;
      state_.set_index_sequence(state_.get_root().first_sequence());
      has_pending_root_ = false;
    }
    if (resolution_ && first_unacknowledged_ >= resolution_->second) {
      state_.get_undecided().remove_entry(std::exchange(resolution_, {})->first);
      state_.set_index_sequence(std::min(state_.get_index_sequence(), first_unacknowledged_));
    }
    check_reads();
  }

  void write_blocks() {
    const uint64_t first = draw_between(0, kUndecidedVolumeBlocks - 1);
    const Extent zeros{{first, draw_between(first + 1, kUndecidedVolumeBlocks)}};
    if (draw_between(0, 3) == 0) return submit_record(make_extent_record(RecordType::kMapping, {&zeros, 1}), 0);
    ++last_value_;
    submit_record(make_data_record(zeros.blocks, last_value_), last_value_);
  }

  void rewrite_memtable(const std::function<Record(uint64_t block, uint8_t value)>& make_record) {
    const BlockSet pending = state_.get_pending_changes(VolumeLayer::kMemtable);
    for (const auto& [block, entry] : state_.get_memtable()) {
      if (pending.overlaps({block, block + 1})) continue;
      Record record = make_record(block, entry.data.data()[0]);
      record.is_rewrite = true;
      submit_record(std::move(record));
    }
  }

  void flush_memtable() {
    rewrite_memtable([](uint64_t block, uint8_t value) {
      return make_extent_record(RecordType::kMapping, std::array{make_stored_extent(block, value)});
    });
  }

  void carry_memtable() {
    rewrite_memtable([](uint64_t block, uint8_t value) { return make_data_record({block, block + 1}, value); });
  }

  void carry_index() {
    if (std::exchange(has_pending_root_, true)) return;
    const std::vector<Extent> extents = list_index(state_, state_.get_pending_changes(VolumeLayer::kIndex));
    if (!extents.empty()) submit_record(make_extent_record(RecordType::kRelocation, extents));
    wire::VolumeRoot root;
    root.set_first_sequence(first_unacknowledged_);
    state_.get_undecided().store_in_root(root);
    submit_record({.type = RecordType::kRoot, .blocks = kAllBlocks, .payload = encode_root(root)});
  }

  void truncate_journal() {
    state_.update_memtable_sequence();
    const uint64_t needed = std::min(state_.get_memtable_sequence(), state_.get_index_sequence());
    get_journal().truncation = std::max(get_journal().truncation, std::min(first_unacknowledged_, needed));
  }

  void report_journals(Adoption adoption) {
    *record_.mutable_loss()->mutable_undecided() = make_undecided_report(state_, loss_, adoption);
    loss_.apply_record(record_);
    std::erase_if(journals_, [&](const auto& entry) {
      return entry.first != journal_id_ && std::ranges::count(record_.loss().undecided().journals(), entry.first) == 0;
    });
  }

  void resolve_newest_entry() {
    if (resolution_ || state_.get_undecided().get_entries().empty()) return;
    const BlockSet pending = state_.get_pending_changes(VolumeLayer::kMemtable);
    for (const auto& [first, end] : pending.get_intervals()) {
      if (state_.get_undecided().overlaps({first, end})) return;
    }
    const UndecidedBlocks::Entry entry = state_.get_undecided().get_entries().back();
    const auto former = journals_.find(std::to_underlying(entry.source.journal));
    ASSERT_TRUE(former != journals_.end()) << "the journal of an undecided block was deleted";
    RecoveredJournal decided;
    for (uint64_t sequence = former->second.truncation; sequence < former->second.kept_end; ++sequence) {
      decided.volumes[kVolume].records.push_back(former->second.batches[sequence].record);
    }
    const std::vector<Record> writes = list_kept_writes(decided, kVolume, entry).value();
    for (const Record& write : writes) submit_record(write);
    resolution_ = {entry.source.journal, get_next_sequence()};
  }

  void load_state(const std::vector<Record>& records, UndecidedSource source) {
    state_ = VolumeState();
    const auto root = std::ranges::find(records.rbegin(), records.rend(), RecordType::kRoot, &Record::type);
    state_.set_root(root == records.rend() ? released_root_ : decode_root(root->payload.span()).value());
    if (root == records.rend()) state_.get_index().assign(released_extents_);
    for (const Record& record : records) ASSERT_TRUE(state_.replay(record));
    state_.get_undecided().add_entry(source, find_undecided_blocks(records).value());
    tentative_blocks_ = find_tentative_blocks(records).value();
    check_reads(tentative_blocks_);
  }

  // A recoverer sees the batches up to max_end, and has decided those below decided_end.
  void load_window(uint64_t decided_end, uint64_t max_end, uint64_t recorded_kept_end) {
    const ModelJournal& journal = get_journal();
    const uint64_t commit = std::max({decided_end, recorded_kept_end, journal.batches[max_end - 1].commit});
    std::vector<Record> records;
    for (uint64_t sequence = journal.truncation; sequence < max_end; ++sequence) {
      Record& record = records.emplace_back(journal.batches[sequence].record);
      record.is_tentative = sequence >= commit;
      record.is_undecided = sequence >= decided_end && record.type == RecordType::kData && draw_between(0, 2) > 0;
      if (record.is_undecided) record.payload = {};
    }
    load_state(records, {JournalId{journal_id_}, 0, decided_end, kVolume});
  }

  void take_over() {
    ModelJournal& journal = get_journal();
    for (const Batch& batch : std::span(journal.batches).subspan(first_unacknowledged_)) {
      for (uint64_t block = batch.record.blocks.first; batch.client_value && block < batch.record.blocks.end; ++block) {
        allowed_values_.at(block).insert(*batch.client_value);
      }
    }
    journal.kept_end = draw_between(first_unacknowledged_, get_next_sequence());
    uint64_t max_end = get_next_sequence();
    uint64_t recorded_kept_end = 0;
    // Each recoverer but the last one dies before its adoption.
    do {
      max_end = draw_between(journal.kept_end, max_end);
      const uint64_t decided_end = draw_between(journal.truncation, journal.kept_end);
      load_window(decided_end, max_end, recorded_kept_end);
      recorded_kept_end = std::max(recorded_kept_end, decided_end);
      report_journals(Adoption::kPending);
    } while (draw_between(0, 2) == 0 || !is_resolvable(state_, JournalId{journal_id_}, tentative_blocks_));
    open_journal();
    carry_index();
    acknowledge_batches(get_next_sequence());
    carry_memtable();
    acknowledge_batches(get_next_sequence());
  }

  void hand_off() {
    acknowledge_batches(get_next_sequence());
    flush_memtable();
    acknowledge_batches(get_next_sequence());
    released_extents_ = list_index(state_, {});
    state_.get_undecided().store_in_root(released_root_);
    // The controller would copy this root into a snapshot.
    if (record_.loss().undecided().journals().empty()) EXPECT_TRUE(released_root_.undecided().empty());
    open_journal();
    load_state({}, {});
  }

  std::mt19937_64 random_;
  std::vector<uint64_t> step_kinds_;
  std::array<std::set<uint8_t>, kUndecidedVolumeBlocks> allowed_values_;
  uint8_t last_value_ = 0;
  std::map<uint64_t, ModelJournal> journals_;  // Those that are not deleted.
  wire::VolumeRecord record_;
  wire::VolumeRoot released_root_;
  std::vector<Extent> released_extents_;

  uint64_t journal_id_ = 0;
  uint64_t first_unacknowledged_ = 1;
  VolumeState state_;
  BlockSet tentative_blocks_;
  LossState loss_;
  bool has_pending_root_ = false;
  std::optional<std::pair<JournalId, uint64_t>> resolution_;  // The entry, and the end of its writes.
};

TEST(UndecidedHistoryTest, ReadsMatchAPlainMap) {
  for (uint64_t seed = 0; seed < 10000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    RandomHistory history(seed);
    for (size_t step = 0; step < 100 && !HasFailure(); ++step) history.run_step();
    history.resolve_all_entries();
  }
}

UndecidedBlocks::Entry make_entry(VolumeId volume) {
  UndecidedBlocks::Entry entry{{JournalId{1}, 0, 0, volume}};
  entry.blocks.add({0, 1});
  return entry;
}

TEST(UndecidedHistoryTest, LostOverwriteEndsAnOlderEntry) {
  VolumeState state;
  state.get_undecided().add_entry(make_entry(kVolume).source, make_entry(kVolume).blocks);
  ASSERT_TRUE(state.replay({.blocks = {0, 1}, .is_lost = true}));
  EXPECT_FALSE(state.get_undecided().overlaps(kAllBlocks));
}

TEST(UndecidedHistoryTest, EntryOfAParentOrOfADeletedJournalIsMappedAsLost) {
  const auto expect_lost = [](const std::vector<Record>& writes) {
    ASSERT_EQ(writes.size(), 1);
    EXPECT_THAT(decode_extents(writes[0].payload.span()).value(),
                testing::ElementsAre(Extent{{0, 1}, Extent::Kind::kLost}));
  };
  expect_lost(list_kept_writes({.is_deleted = true}, kVolume, make_entry(kVolume)).value());
  RecoveredJournal decided;
  decided.volumes[VolumeId{1}].records.push_back(make_data_record({0, 1}, 1));
  expect_lost(list_kept_writes(decided, kVolume, make_entry(VolumeId{})).value());
  EXPECT_THAT(list_kept_writes(decided, kVolume, make_entry(kVolume)).value(), testing::IsEmpty());
  EXPECT_EQ(list_kept_writes(decided, VolumeId{1}, make_entry(VolumeId{})).value().at(0).type, RecordType::kData);
}

}  // namespace
}  // namespace strew
