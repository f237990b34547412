// Counts the distinct machines of a stripe whose pieces have each been durable on one machine or several.
#pragma once

#include <algorithm>
#include <bitset>
#include <map>
#include <set>
#include <utility>
#include <vector>

namespace strew {

// Returns the most distinct machines that result from choosing one machine for each piece. No set is empty. The time is
// exponential in the number of pieces that have a choice, which are few.
template <typename Piece>
size_t count_matched_machines(const std::map<Piece, std::set<size_t>>& machines_by_piece) {
  using MachineSet = std::bitset<256>;
  std::vector<MachineSet> choices(1);
  for (const auto& [piece, machines] : machines_by_piece) {
    for (const MachineSet& choice : std::exchange(choices, {})) {
      for (const size_t machine : machines) choices.push_back(MachineSet(choice).set(machine));
    }
  }
  return std::ranges::max(choices, {}, [](const MachineSet& choice) { return choice.count(); }).count();
}

}  // namespace strew
