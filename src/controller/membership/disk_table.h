// What the leader knows about disks and machines. Membership writes it; all other components read it.
//
// Invariants:
// - Entries are never removed, and their addresses are stable for the life of the table.
// - Like all of the leader's memory it is ahead of the metadata store (leader_store.h).
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/units.h"
#include "controller/view/disk_feed.h"
#include "placement/ring.h"

namespace strew {

struct DiskEntry {
  DiskId id{};
  MachineId machine{};  // Changes when the disk is moved.
  wire::DiskState state = wire::DISK_UP;
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  uint32_t incarnation = 0;  // Advances when the disk is found rolled back, and so may lack fragments.
  // Suspect because it is not reported, and not merely because it is slow.
  bool is_silent = false;
  bool is_briefly_silent = false;  // Silent for only a few seconds so far, which is no reason to move a fragment.
  bool is_draining = false;        // Its state shows this only while it is neither failed nor silent.
  bool is_removed = false;
  uint64_t weight_bytes = 0;  // 0 means capacity_bytes.
  RackId rack{};
  uint64_t start_id = 0;  // As in wire::DiskInfo.
  bool is_slow = false;   // See SlownessDetector. It does not change the state.

  uint64_t get_weight_bytes() const { return weight_bytes != 0 ? weight_bytes : capacity_bytes; }
  RingDisk get_ring_disk() const { return {id, machine, std::max<uint64_t>(1, get_weight_bytes()), rack}; }
  bool operator==(const DiskEntry&) const = default;
};

struct MachineEntry {
  MachineId id{};
  std::string name;
  std::string address;
};

class DiskTable {
 public:
  // previous is null for a new disk. An observer may stage changes, which commit before the disk's own record, so a
  // failover cannot lose them. It must not change the table.
  using Observer = std::function<void(const DiskEntry* previous, const DiskEntry& current)>;

  const std::map<DiskId, DiskEntry>& get_disks() const { return disks_; }
  const std::map<MachineId, MachineEntry>& get_machines() const { return machines_; }
  const DiskEntry* find_disk(DiskId id) const;
  // Precondition: the entry exists.
  const MachineEntry& get_machine(MachineId id) const { return machines_.at(id); }
  wire::DiskInfo get_disk_info(DiskId id) const;

  // The observer is called after each change to a disk other than of used_bytes alone, for the life of the table.
  void add_observer(Observer observer) { observers_.push_back(std::move(observer)); }
  // Advances whenever the observers are called.
  uint64_t get_change_count() const { return change_count_; }

  // False while silence is no evidence: early in a term, after the leader was paused or cut off, and while more than
  // 4 machines and more than 10% of all are silent and shortly afterwards. Suspect disks must then start no repair.
  bool is_silence_trusted() const { return is_silence_trusted_; }
  // True once initial_machine_count machines have an up disk, and no disk has registered for registration_quiet_period.
  bool is_ready_for_initial_map() const { return is_ready_for_initial_map_; }

  const DiskFeed& get_feed() const { return feed_; }

  void set_disk(const DiskEntry& disk);
  void set_machine(const MachineEntry& machine);
  void set_silence_trusted(bool is_trusted) { is_silence_trusted_ = is_trusted; }
  void set_ready_for_initial_map(bool is_ready) { is_ready_for_initial_map_ = is_ready; }

 private:
  std::map<DiskId, DiskEntry> disks_;
  std::vector<const DiskEntry*> disks_by_id_;
  std::map<MachineId, MachineEntry> machines_;
  std::vector<Observer> observers_;
  uint64_t change_count_ = 0;
  bool is_silence_trusted_ = false;
  bool is_ready_for_initial_map_ = false;
  DiskFeed feed_;
};

}  // namespace strew
