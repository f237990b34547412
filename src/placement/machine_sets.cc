#include "placement/machine_sets.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/result.h"
#include "placement/shares.h"

namespace strew {
namespace {

// With 16 sets for each pair, one set more is 6% more load on a sender of a rebuild.
constexpr size_t kSetsPerPair = 16;
// A machine is then in 96 sets, so that its load can be set in steps of 1%.
constexpr size_t kMinSetsPerMachine = 8;
constexpr size_t kOrderedPairsPerSet = kFragmentCount * (kFragmentCount - 1);

constexpr float kInfiniteCost = std::numeric_limits<float>::infinity();
// The cost of a machine for each set that it is ahead of its share, and for each beyond the first.
constexpr float kMembershipCost = 3;
constexpr float kMembershipBarrierCost = 100;
// A pair costs its squared error, and this much for each set by which it exceeds its limit.
constexpr float kExcessivePairCost = 40;
constexpr float kMaxPairRatio = 1.075F;
// Lets a repeated attempt choose another machine.
constexpr float kSwapJitterCost = 16;
constexpr size_t kMaxSwapAttemptsPerSet = 16;
constexpr size_t kGreedyCostsPerStep = 16'384;
constexpr size_t kSwapAttemptsPerStep = 32;
constexpr size_t kMaxSwapAttemptCount = 65'536;
constexpr size_t kMaxExaminedPartnerCount = 128;

float get_pair_excess(float count, float expected_count) {
  return std::max(0.0F, count - std::max(kMaxPairRatio * expected_count, expected_count + 1));
}

}  // namespace

float get_marginal_pair_cost(float count, float expected_count) {
  return 2 * (count - expected_count) - 1 + kExcessivePairCost * get_pair_excess(count, expected_count);
}

bool has_member(const MachineSet& set, MachineIndex machine) { return std::ranges::count(set, machine) != 0; }

uint32_t choose_machine_set_count(size_t machine_count, size_t range_count) {
  if (machine_count < kMinMachineCountForSets) return 0;
  const size_t ideal_count = std::max(kSetsPerPair * machine_count * (machine_count - 1) / kOrderedPairsPerSet,
                                      kMinSetsPerMachine * machine_count);
  const size_t ranges_per_set = std::max<size_t>(1, (range_count + ideal_count / 2) / ideal_count);
  return static_cast<uint32_t>(range_count / ranges_per_set);
}

MachineTable::MachineTable(const Ring& ring)
    : machines_(ring.get_machine_count()), pair_counts_(machines_.size() * machines_.size()) {
  STREW_CHECK(machines_.size() < kNoMachine);
  const std::vector<double> disk_shares = compute_disk_shares(ring);
  for (uint32_t index = 0; index < disk_shares.size(); ++index) {
    SetMachine& machine = machines_[ring.get_machine_index(index)];
    if (ring.has_rack_limit()) machine.rack = std::max(machine.rack, ring.get_disks()[index].rack);
    machine.share += disk_shares[index];
    machine.weight += static_cast<double>(ring.get_disks()[index].weight);
    machine.disk_indexes.push_back(index);
  }
  double product_sum = kFragmentCount * kFragmentCount;
  for (const SetMachine& machine : machines_) product_sum -= machine.share * machine.share;
  for (const SetMachine& machine : machines_) {
    pair_factors_.push_back(static_cast<float>(machine.share * std::sqrt(kOrderedPairsPerSet / product_sum)));
  }
}

bool MachineTable::allows_member(const MachineSet& set, size_t slot, MachineIndex machine) const {
  const RackId rack = machines_[machine].rack;
  size_t rack_count = 0;
  for (size_t other = 0; other < kFragmentCount; ++other) {
    if (other == slot || set[other] == kNoMachine) continue;
    if (set[other] == machine) return false;
    rack_count += rack != RackId{} && machines_[set[other]].rack == rack ? 1 : 0;
  }
  return rack_count < kMaxFragmentsPerRack;
}

void MachineTable::add_set(const MachineSet& set, float weight) {
  // Each pair is visited from both of its members.
  for (size_t slot = 0; slot < kFragmentCount; ++slot) add_pairs(set, slot, weight / 2);
}

void MachineTable::replace_member(MachineSet& set, size_t slot, MachineIndex machine, float weight) {
  add_pairs(set, slot, -weight);
  set[slot] = machine;
  add_pairs(set, slot, weight);
}

void MachineTable::add_pairs(const MachineSet& set, size_t slot, float weight) {
  if (set[slot] == kNoMachine) return;
  for (const MachineIndex other : set) {
    if (other == kNoMachine || other == set[slot]) continue;
    pair_counts_[set[slot] * machines_.size() + other] += weight;
    pair_counts_[other * machines_.size() + set[slot]] += weight;
  }
}

MachineSetBuilder::MachineSetBuilder(MachineTable machines, std::vector<MachineSet> existing_sets, size_t set_count)
    : machines_(std::move(machines)),
      sets_(std::move(existing_sets)),
      existing_count_(sets_.size()),
      set_count_(set_count),
      membership_counts_(machines_.get_machine_count()),
      set_indexes_(machines_.get_machine_count()),
      next_set_index_(existing_count_),
      is_finished_(set_count <= existing_count_) {
  for (const MachineSet& set : sets_) {
    machines_.add_set(set, 1);
    for (const MachineIndex member : set) {
      if (member != kNoMachine) ++membership_counts_[member];
    }
  }
}

// The greedy sets leave a few pairs with 2 or 3 sets too many. Passes of swaps then remove those.
bool MachineSetBuilder::run_step() {
  if (is_finished_) return false;
  if (sets_.size() < set_count_) {
    const size_t end = std::min(set_count_, sets_.size() + 1 + kGreedyCostsPerStep / machines_.get_machine_count());
    while (sets_.size() < end) add_greedy_set();
    return true;
  }
  const size_t end = std::min(set_count_, next_set_index_ + kGreedyCostsPerStep / kOrderedPairsPerSet);
  const size_t max_attempt_count = attempt_count_ + kSwapAttemptsPerStep;
  for (; next_set_index_ < end && attempt_count_ < max_attempt_count; ++next_set_index_) {
    for (size_t slot = 0; slot < kFragmentCount; ++slot) {
      if (has_excessive_pair(sets_[next_set_index_], slot)) swap_member(next_set_index_, slot);
    }
  }
  is_finished_ = attempt_count_ >= std::min(kMaxSwapAttemptCount, kMaxSwapAttemptsPerSet * set_count_);
  if (next_set_index_ == set_count_) {
    next_set_index_ = existing_count_;
    is_finished_ |= std::exchange(pass_attempt_count_, attempt_count_) == attempt_count_;
  }
  return true;
}

// Each member is the machine that is furthest behind its share, and has shared the fewest sets with those so far.
void MachineSetBuilder::add_greedy_set() {
  const auto set_count = static_cast<float>(sets_.size() + 1);
  std::vector<float> costs(machines_.get_machine_count());
  for (MachineIndex machine = 0; machine < machines_.get_machine_count(); ++machine) {
    const float lead =
        membership_counts_[machine] + 0.5F - static_cast<float>(machines_.get_machine(machine).share) * set_count;
    const float jitter = static_cast<float>(hash_pair(sets_.size(), machine) % 1024) / 2048;
    costs[machine] = kMembershipCost * lead + kMembershipBarrierCost * (lead - std::clamp(lead, -1.0F, 1.0F)) + jitter;
  }
  const std::span<const float> factors = machines_.get_pair_factors();
  MachineSet set;
  set.fill(kNoMachine);
  for (size_t slot = 0; slot < kFragmentCount;) {
    const auto machine = static_cast<MachineIndex>(std::ranges::min_element(costs) - costs.begin());
    STREW_CHECK(costs[machine] != kInfiniteCost);
    costs[machine] = kInfiniteCost;
    if (!machines_.allows_member(set, slot, machine)) continue;
    set[slot++] = machine;
    const std::span<const float> counts = machines_.get_pair_counts(machine);
    const float scale = factors[machine] * set_count;
    for (size_t other = 0; other < costs.size(); ++other) costs[other] += counts[other] - scale * factors[other];
    ++membership_counts_[machine];
    set_indexes_[machine].push_back(static_cast<uint32_t>(sets_.size()));
  }
  machines_.add_set(set, 1);
  sets_.push_back(set);
}

float MachineSetBuilder::get_expected_count(MachineIndex left, MachineIndex right) const {
  return machines_.get_pair_factors()[left] * machines_.get_pair_factors()[right] * static_cast<float>(set_count_);
}

void MachineSetBuilder::add_pair_costs(MachineIndex member, std::span<float> costs) const {
  const std::span<const float> counts = machines_.get_pair_counts(member);
  const std::span<const float> factors = machines_.get_pair_factors();
  const float scale = factors[member] * static_cast<float>(set_count_);
  for (size_t other = 0; other < costs.size(); ++other) {
    costs[other] += get_marginal_pair_cost(counts[other] + 1, scale * factors[other]);
  }
}

float MachineSetBuilder::sum_pair_costs(const MachineSet& set, size_t slot, float added_count) const {
  const std::span<const float> counts = machines_.get_pair_counts(set[slot]);
  float cost = 0;
  for (const MachineIndex other : set) {
    if (other != set[slot])
      cost += get_marginal_pair_cost(counts[other] + added_count, get_expected_count(set[slot], other));
  }
  return cost;
}

bool MachineSetBuilder::has_excessive_pair(const MachineSet& set, size_t slot) const {
  const std::span<const float> counts = machines_.get_pair_counts(set[slot]);
  return std::ranges::any_of(set, [&](MachineIndex other) {
    return get_pair_excess(counts[other], get_expected_count(set[slot], other)) > 0;
  });
}

// A swap keeps the number of sets of both machines.
void MachineSetBuilder::swap_member(size_t set_index, size_t slot) {
  MachineSet& set = sets_[set_index];
  const MachineIndex leaving = set[slot];
  std::vector<float> costs(machines_.get_machine_count());
  for (const MachineIndex member : set) {
    if (member != leaving) add_pair_costs(member, costs);
  }
  MachineIndex joining = kNoMachine;
  for (MachineIndex machine = 0; machine < machines_.get_machine_count(); ++machine) {
    costs[machine] += kSwapJitterCost * static_cast<float>(hash_pair(attempt_count_, machine) % 1024) / 1024;
    const bool is_cheaper = joining == kNoMachine || costs[machine] < costs[joining];
    if (is_cheaper && machine != leaving && machines_.allows_member(set, slot, machine)) joining = machine;
  }
  ++attempt_count_;
  if (joining == kNoMachine) return;

  MachineSet changed_set = set;
  changed_set[slot] = joining;
  float best_cost = sum_pair_costs(set, slot, 0) - sum_pair_costs(changed_set, slot, 1);
  std::ranges::fill(costs, 0);
  add_pair_costs(leaving, costs);
  std::vector<uint32_t>& partners = set_indexes_[joining];
  uint32_t* best_partner = nullptr;
  size_t best_slot = 0;
  const uint64_t offset = hash_pair(attempt_count_, 0) % UINT32_MAX;
  for (size_t count = 0; count < std::min(partners.size(), kMaxExaminedPartnerCount); ++count) {
    uint32_t& partner_index = partners[(offset + count) % partners.size()];
    const MachineSet& partner = sets_[partner_index];
    const size_t partner_slot = std::ranges::find(partner, joining) - partner.begin();
    float cost = -sum_pair_costs(partner, partner_slot, 0);
    for (const MachineIndex member : partner) cost += member == joining ? 0 : costs[member];
    if (cost >= best_cost || !machines_.allows_member(partner, partner_slot, leaving)) continue;
    best_cost = cost;
    best_partner = &partner_index;
    best_slot = partner_slot;
  }
  if (best_partner == nullptr) return;
  machines_.replace_member(set, slot, joining, 1);
  machines_.replace_member(sets_[*best_partner], best_slot, leaving, 1);
  std::swap(*best_partner, *std::ranges::find(set_indexes_[leaving], set_index));
}

}  // namespace strew
