// Gives the undecided blocks of served volumes their final content, once their former journal is decided.
//
// Invariants:
// - The catalog lists a journal for a volume for as long as any root that can be loaded refers to it.
// - A volume's newest entry is resolved first, so the records of an older journal never replace those of a newer one.
#pragma once

#include "journal/recovery/journal_recovery.h"
#include "volume/volume.h"

namespace strew {

// False if a tentative write has ended an older entry for a block that is undecided again. Should that write be
// discarded, the decision could restore the content from before the older entry. Such a volume must not be adopted.
bool is_resolvable(const VolumeState& state, JournalId journal, const BlockSet& tentative_blocks);

// Returns the kept records that may give the entry's blocks their content. If they cannot be found any more, it returns
// one lost record.
std::vector<Record> list_kept_records(const RecoveredJournal& decided, VolumeId volume,
                                      const UndecidedBlocks::Entry& entry);
// The same with their payloads, for extract_last_writes. Returns kUnavailable if too few disks deliver one.
Task<Result<std::vector<Record>>> read_kept_records(std::shared_ptr<const RecoveredJournal> decided, VolumeId volume,
                                                    UndecidedBlocks::Entry entry);

// Records a loss for the volume if the decision or its kept writes include one.
Task<Result<>> report_decided_losses(Volume& volume, const RecoveredJournal& decided, std::span<const Record> writes);

class UndecidedResolver {
 public:
  // Returns when the volume has no undecided blocks and the controller knows that, or when the volume closes.
  Task<Result<>> resolve_volume(std::shared_ptr<Volume> volume);
  // While the takeover's recovery exists, its evidence is used, and the journal is not read again.
  void share_recovery(JournalId journal, const std::shared_ptr<JournalRecovery>& recovery);

  // Shared by the volumes that wait for one journal.
  struct JournalReader {
    explicit JournalReader(Executor& executor) : task(executor) {}

    std::shared_ptr<JournalRecovery> recovery;
    std::shared_ptr<const RecoveredJournal> journal;  // Decided. A later scan replaces it.
    Event decided;
    TaskScope task;
  };

  std::shared_ptr<JournalReader> open_reader(VolumeContext& context, JournalId journal);

 private:
  static Task<> read_journal(JournalReader& reader, ClusterServices services, JournalId journal, JournalId caller,
                             std::shared_ptr<RecoveryMemory> memory);

  std::map<JournalId, std::weak_ptr<JournalReader>> readers_;
  std::map<JournalId, std::weak_ptr<JournalRecovery>> recoveries_;
};

}  // namespace strew
