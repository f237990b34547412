// The results of many seeds. Summaries of separate runs, also from other machines, can be added up.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "tests/simulation/harness/random_run.h"

namespace strew {

struct CampaignSummary {
  struct Counter {
    uint64_t total = 0;
    uint64_t seed_count = 0;

    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Counter, total, seed_count)
  };

  static CampaignSummary make_for_seed(uint64_t seed, const RunReport& report);
  void add(const CampaignSummary& other);
  // Returns the declared rare paths that no seed has reached.
  std::vector<std::string_view> list_unreached_paths() const;
  void print_counters() const;
  void print_result() const;

  // The error of each distinct seed, which is empty if it passed.
  std::map<uint64_t, std::string> errors;
  std::map<std::string, Counter> counters;
  // Over the seeds that passed. Requests count if they succeeded, and the operator's changes are not faults.
  uint64_t min_request_count = UINT64_MAX;
  uint64_t min_fault_count = UINT64_MAX;
  double cpu_seconds = 0;
  double simulated_seconds = 0;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(CampaignSummary, errors, counters, min_request_count, min_fault_count, cpu_seconds,
                                 simulated_seconds)
};

}  // namespace strew
