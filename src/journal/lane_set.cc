#include "journal/lane_set.h"

#include <algorithm>
#include <map>

#include "protocol/journal_methods.h"
#include "protocol/node_methods.h"

namespace strew {
namespace {

constexpr size_t kPreferredLaneCount = 3;
// From this many on, the batches of the inactive lanes are rewritten, so that those can be retired.
constexpr size_t kEvacuationLaneCount = 6;
// As for a range, no grace period applies from this many unavailable members on.
constexpr int kUrgentUnavailableCount = 3;
constexpr size_t kMaxLaneCount = 8;  // An urgent addition may exceed it.
constexpr Duration kRenewalInterval = 500ms;
constexpr Duration kUrgentRenewalInterval = 100ms;
constexpr Duration kRenewalTimeout = 1500ms;
// Bounds what reads queue at a slow or paused node.
constexpr uint32_t kMaxOutstandingReadRenewals = 8;
constexpr Duration kUnhealthyPeriod = 1s;
constexpr Duration kUpdateInterval = 100ms;
constexpr Duration kReplacementDelay = 2s;
// An update that timed out may add a lane at any later time. Only a lane that the owner knows is ever retired.
constexpr Duration kRecordRefreshInterval = 20s;
constexpr std::tuple kBestQuality(kFragmentCount, true, kFragmentCount);

// So many unreachable machines indicate a network or power fault, for which nothing is repaired.
bool is_mass_silence(const ClusterView& view) {
  std::set<uint32_t> machines;
  for (const auto& [id, disk] : view.get_disks()) {
    if (disk.state() == wire::DISK_SUSPECT) machines.insert(disk.machine());
    if (machines.size() > kParityFragmentCount) return true;
  }
  return false;
}

}  // namespace

bool Lane::has_write_quorum() const {
  return std::cmp_greater_equal(std::ranges::count_if(members, &Member::is_reachable), kWriteQuorum);
}

bool Lane::has_damaged_member() const { return std::ranges::any_of(members, &Member::is_damaged); }

wire::LaneTarget make_lane_target(uint64_t journal, const wire::Lane& lane, size_t index) {
  const wire::Lane::Member& member = lane.members(static_cast<int>(index));
  wire::LaneTarget target;
  target.set_disk(member.disk());
  target.set_incarnation(member.incarnation());
  target.set_lane(lane.id());
  target.set_journal(journal);
  return target;
}

LaneSet::LaneSet(ClusterServices services, const wire::JournalRecord& record)
    : services_(services),
      journal_(JournalId{record.id()}),
      last_healthy_time_(services.runtime.now()),
      lease_expiry_(last_healthy_time_) {
  adopt_record(record);
  active_ = lanes_.front();
  select_active();
}

void LaneSet::adopt_record(const wire::JournalRecord& record) {
  revision_ = record.revision();
  std::set<LaneId> still_retiring;
  for (const wire::Lane& recorded : record.lanes()) {
    const LaneId id{recorded.id()};
    if (retiring_.contains(id)) {
      still_retiring.insert(id);
    } else if (std::ranges::none_of(lanes_, [&](const auto& lane) { return lane->id == id; })) {
      Lane& lane = *lanes_.emplace_back(std::make_shared<Lane>(id));
      for (size_t index = 0; index < kFragmentCount; ++index) {
        lane.members[index].target = make_lane_target(record.id(), recorded, index);
      }
    }
  }
  retiring_ = std::move(still_retiring);
  observe_restarts();
}

void LaneSet::record_reopening(Lane::Member& member, uint64_t end_sequence) {
  member.reopened_end_sequence = std::max(member.reopened_end_sequence, end_sequence);
  reopened_end_sequence_ = std::max(reopened_end_sequence_, end_sequence);
}

void LaneSet::observe_restarts() {
  for (const std::shared_ptr<Lane>& lane : lanes_) {
    for (Lane::Member& member : lane->members) {
      const wire::DiskInfo* disk = services_.view.find_disk(DiskId{member.target.disk()});
      if (disk == nullptr || std::exchange(member.start_id, disk->start_id()) == disk->start_id()) continue;
      record_reopening(member, lane->end_sequence);
    }
  }
}

void LaneSet::set_lanes_over_rack_limit(std::span<const uint64_t> lane_ids) {
  for (const std::shared_ptr<Lane>& lane : lanes_) {
    lane->exceeds_rack_limit = std::ranges::count(lane_ids, std::to_underlying(lane->id)) != 0;
  }
}

bool LaneSet::is_healthy(const Lane::Member& member, TimePoint now) const {
  const wire::DiskInfo* disk = services_.view.find_disk(DiskId{member.target.disk()});
  return now >= member.unhealthy_until && disk != nullptr && disk->state() == wire::DISK_UP &&
         disk->incarnation() == member.target.incarnation();
}

size_t LaneSet::count_healthy(const Lane& lane) const {
  const TimePoint now = services_.runtime.now();
  std::array<uint32_t, kFragmentCount> machines{};
  auto end = machines.begin();
  for (const Lane::Member& member : lane.members) {
    if (!is_healthy(member, now)) continue;
    const uint32_t machine = services_.view.find_disk(DiskId{member.target.disk()})->machine();
    if (std::find(machines.begin(), end, machine) == end) *end++ = machine;
  }
  return end - machines.begin();
}

size_t LaneSet::count_fast(const Lane& lane) const {
  return std::ranges::count_if(lane.members, [&](const Lane::Member& member) {
    const wire::DiskInfo* disk = services_.view.find_disk(DiskId{member.target.disk()});
    return disk != nullptr && !disk->is_slow();
  });
}

// Counts the members that must not be depended on: failed, draining, damaged or rolled back, or sharing a machine.
size_t LaneSet::count_failed(const Lane& lane) const {
  std::set<uint32_t> machines;
  return std::ranges::count_if(lane.members, [&](const Lane::Member& member) {
    const wire::DiskInfo* disk = services_.view.find_disk(DiskId{member.target.disk()});
    return disk != nullptr &&
           (disk->state() == wire::DISK_FAILED || disk->state() == wire::DISK_DRAINING || member.is_damaged ||
            disk->incarnation() > member.target.incarnation() || !machines.insert(disk->machine()).second);
  });
}

std::tuple<size_t, bool, size_t> LaneSet::get_quality(const Lane& lane) const {
  return {count_healthy(lane), !lane.exceeds_rack_limit && !lane.has_damaged_member(), count_fast(lane)};
}

void LaneSet::select_active() {
  const auto get_rank = [&](const Lane& lane) { return std::pair(lane.has_write_quorum(), get_quality(lane)); };
  auto best_rank = get_rank(*active_);
  if (best_rank == std::pair(true, kBestQuality)) return;
  for (const std::shared_ptr<Lane>& lane : lanes_) {
    const auto rank = get_rank(*lane);
    if (rank <= best_rank) continue;
    best_rank = rank;
    active_ = lane;
    services_.runtime.count_event("journal.lane_switched");
  }
}

void LaneSet::report_failure(Lane& lane, size_t index, ErrorCode code) {
  lane.members[index].unhealthy_until = services_.runtime.now() + kUnhealthyPeriod;
  const bool is_in_use = std::ranges::any_of(lanes_, [&](const auto& used) { return used->id == lane.id; });
  if (code == ErrorCode::kFenced && is_in_use) fence();
  select_active();
}

bool LaneSet::is_isolated() const {
  const auto is_up = [&](const Lane::Member& member) {
    const wire::DiskInfo* disk = services_.view.find_disk(DiskId{member.target.disk()});
    return disk != nullptr && disk->state() == wire::DISK_UP;
  };
  return services_.runtime.now() > lease_expiry_ + kLeaseDuration &&
         static_cast<size_t>(std::ranges::count_if(active_->members, is_up)) >= kLeaseQuorum;
}

void LaneSet::fence() {
  fenced_.set();
  lease_changed_.notify_all();
}

uint64_t LaneSet::request_confirmation() {
  requested_round_ = last_sent_round_ + 1;
  renewal_requested_.notify_all();
  return requested_round_;
}

Task<Result<>> LaneSet::wait_for_confirmation(uint64_t round, TimePoint deadline) {
  while (confirmed_round_ < round || fenced_.is_set()) {
    if (fenced_.is_set()) co_return make_error(ErrorCode::kSessionEnded, "journal {} was taken over", journal_);
    if (!has_unexpired_lease()) services_.runtime.count_event("journal.lease_awaited");
    if (!co_await lease_changed_.wait(deadline)) {
      co_return make_error(ErrorCode::kUnavailable,
                           "the read lease has expired: fewer than {} disks of any lane of journal {} answer",
                           kLeaseQuorum, journal_);
    }
  }
  co_return {};
}

uint64_t LaneSet::get_evacuation_target() const {
  const size_t active_failed_count = count_failed(*active_);
  const auto count_unavailable = [&](const Lane& lane) {
    return std::ranges::count_if(lane.members, [&](const Lane::Member& member) {
      if (member.is_reachable) return false;
      const wire::DiskInfo* disk = services_.view.find_disk(DiskId{member.target.disk()});
      return disk != nullptr && (disk->state() == wire::DISK_SUSPECT || disk->state() == wire::DISK_FAILED);
    });
  };
  // That takes several kReplacementDelay, after which the view shows all machines of a mass silence.
  const auto are_lanes_replaced = [&] {
    const size_t required_count = std::max(count_healthy(*active_), kWriteQuorum);
    const auto is_replacement = [&](const auto& lane) { return count_healthy(*lane) >= required_count; };
    return std::cmp_greater_equal(std::ranges::count_if(lanes_, is_replacement), kPreferredLaneCount);
  };
  uint64_t target = 0;
  for (const std::shared_ptr<Lane>& lane : lanes_) {
    if (lane->end_sequence <= truncation_) continue;
    const bool is_surplus =
        lanes_.size() >= kEvacuationLaneCount && lane != active_ && count_healthy(*active_) >= count_healthy(*lane);
    const bool is_urgent =
        count_unavailable(*lane) >= kUrgentUnavailableCount && are_lanes_replaced() && !is_mass_silence(services_.view);
    if (is_surplus || is_urgent || count_failed(*lane) > active_failed_count ||
        (lane->exceeds_rack_limit && !active_->exceeds_rack_limit && count_healthy(*active_) == kFragmentCount)) {
      target = std::max(target, lane->end_sequence);
    }
  }
  return target;
}

std::map<DiskId, uint64_t> LaneSet::get_needed_disks() const {
  std::map<DiskId, uint64_t> disks;
  for (const std::shared_ptr<Lane>& lane : lanes_) {
    if (lane->end_sequence <= truncation_) continue;
    for (const Lane::Member& member : lane->members) {
      uint64_t& start_id = disks.try_emplace(DiskId{member.target.disk()}, member.start_id).first->second;
      if (member.reopened_end_sequence > truncation_) start_id = 0;
    }
  }
  return disks;
}

bool LaneSet::has_damaged_lane() const { return std::ranges::any_of(lanes_, &Lane::has_damaged_member); }

uint64_t LaneSet::get_min_disk_capacity() const {
  uint64_t capacity_bytes = UINT64_MAX;
  for (const Lane::Member& member : active_->members) {
    const wire::DiskInfo* disk = services_.view.find_disk(DiskId{member.target.disk()});
    if (disk != nullptr && disk->capacity_bytes() > 0)
      capacity_bytes = std::min(capacity_bytes, disk->capacity_bytes());
  }
  return capacity_bytes;
}

Task<> LaneSet::renew_lease(std::shared_ptr<Lane> lane, uint32_t max_outstanding_count) {
  const TimePoint start_time = services_.runtime.now();
  const uint64_t round = ++last_sent_round_;
  size_t success_count = 0;
  TaskScope calls(services_.runtime);
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (lane->members[index].outstanding_renewal_count >= max_outstanding_count) continue;
    calls.spawn([&, index]() -> Task<> {
      Lane::Member& member = lane->members[index];
      wire::RenewLeaseRequest request;
      *request.mutable_target() = member.target;
      request.set_truncation(truncation_);
      request.set_open_id(member.open_id);
      request.set_unsent_sequence(lane->end_sequence);
      const wire::DiskInfo* disk = services_.view.find_disk(DiskId{request.target().disk()});
      if (disk == nullptr) co_return;
      ++member.outstanding_renewal_count;
      const auto reply =
          co_await services_.rpc.call(kRenewLease, disk->address(), request, {.timeout = kRenewalTimeout});
      --member.outstanding_renewal_count;
      if (start_time >= member.probe_time) {
        member.probe_time = start_time;
        member.is_reachable = reply.has_value();
        if (reply) member.is_damaged = reply->body.is_damaged();
        if (reply && member.open_id != reply->body.open_id()) {
          // A first reply says nothing about the batches that were sent before its request.
          const uint64_t end_sequence = member.open_id == 0 ? request.unsent_sequence() : lane->end_sequence;
          record_reopening(member, end_sequence);
          member.open_id = reply->body.open_id();
        }
      }
      if (!reply) {
        report_failure(*lane, index, reply.error().code);
      } else if (++success_count == kLeaseQuorum) {
        lease_expiry_ = std::max(lease_expiry_, start_time + kLeaseDuration);
        confirmed_round_ = std::max(confirmed_round_, round);
        lease_changed_.notify_all();
      }
    });
  }
  co_await calls.join();
  if (success_count >= kWriteQuorum) write_quorum_time_ = services_.runtime.now();
}

Task<> LaneSet::renew_periodically() {
  TaskScope renewals(services_.runtime);
  while (true) {
    for (const std::shared_ptr<Lane>& lane : lanes_) renewals.spawn(renew_lease(lane));
    const bool is_urgent = !has_unexpired_lease() || !active_->has_write_quorum();
    co_await sleep_for(is_urgent ? kUrgentRenewalInterval : kRenewalInterval);
  }
}

// One round is in flight at a time, and the reads that arrive during it share the next.
Task<> LaneSet::renew_for_reads() {
  TaskScope renewals(services_.runtime);
  while (true) {
    while (confirmed_round_ >= requested_round_) co_await renewal_requested_.wait();
    co_await defer_until_idle();
    const uint64_t round = last_sent_round_ + 1;
    renewals.spawn(renew_lease(active_, kMaxOutstandingReadRenewals));
    const TimePoint retry_time = services_.runtime.now() + kUrgentRenewalInterval;
    while (confirmed_round_ < round && co_await lease_changed_.wait(retry_time)) {
    }
  }
}

wire::UpdateLanesRequest LaneSet::plan_update() {
  const TimePoint now = services_.runtime.now();
  // Health depends on the clock, and a sort whose keys change reads out of bounds.
  std::map<LaneId, std::tuple<size_t, bool, size_t>> ranks;
  for (const std::shared_ptr<Lane>& lane : lanes_) ranks[lane->id] = get_quality(*lane);
  std::ranges::stable_sort(lanes_, std::greater(), [&](const auto& lane) { return ranks.at(lane->id); });
  for (size_t index = lanes_.size(); index-- > kPreferredLaneCount;) {
    if (lanes_[index] == active_ || lanes_[index]->end_sequence > truncation_) continue;
    retiring_.insert(lanes_[index]->id);
    lanes_.erase(lanes_.begin() + static_cast<ptrdiff_t>(index));
    services_.runtime.count_event("journal.lane_retired");
  }
  wire::UpdateLanesRequest request;
  request.set_journal(std::to_underlying(journal_));
  request.set_revision(revision_);
  request.set_truncation(truncation_);
  for (const LaneId id : retiring_) request.add_retired_lanes(std::to_underlying(id));

  const Lane& weakest = *lanes_[std::min(kPreferredLaneCount, lanes_.size()) - 1];
  const size_t weakest_count = count_healthy(weakest);
  if (get_quality(weakest) == kBestQuality) last_healthy_time_ = now;
  const bool is_urgent = count_failed(*active_) > 0 || count_healthy(*active_) < kWriteQuorum;
  if ((lanes_.size() >= kMaxLaneCount && !is_urgent) ||
      now - last_healthy_time_ < (is_urgent ? kUpdateInterval : kReplacementDelay)) {
    return request;
  }
  last_healthy_time_ = now;
  request.set_min_up_count(std::clamp(weakest_count + 1, kLeaseQuorum, kFragmentCount));
  if (weakest_count == kFragmentCount && !weakest.has_damaged_member()) {
    request.set_requires_rack_limit(true);
    if (!weakest.exceeds_rack_limit) request.set_min_fast_count(count_fast(weakest) + 1);
  }
  for (const std::shared_ptr<Lane>& lane : lanes_) {
    for (const Lane::Member& member : lane->members) {
      const wire::DiskInfo* disk = services_.view.find_disk(DiskId{member.target.disk()});
      const bool is_outdated = disk != nullptr && disk->incarnation() > member.target.incarnation();
      if (now < member.unhealthy_until && !is_outdated) request.add_avoided_disks(member.target.disk());
    }
  }
  return request;
}

Task<> LaneSet::run() {
  TaskScope tasks(services_.runtime);
  tasks.spawn(renew_periodically());
  tasks.spawn(renew_for_reads());
  TimePoint refresh_time = services_.runtime.now() + kRecordRefreshInterval;
  while (true) {
    co_await sleep_for(kUpdateInterval);
    observe_restarts();
    select_active();
    const wire::UpdateLanesRequest request = plan_update();
    if (request.retired_lanes().empty() && request.min_up_count() == 0 && services_.runtime.now() < refresh_time)
      continue;
    refresh_time = services_.runtime.now() + kRecordRefreshInterval;
    const Result<wire::JournalRecord> record = co_await services_.controller.call(kUpdateLanes, request);
    if (record && record->revision() >= revision_) adopt_record(*record);
    if (has_error(record, ErrorCode::kFenced)) fence();
    select_active();
  }
}

}  // namespace strew
