#include "tests/simulation/harness/campaign_summary.h"

#include <fmt/ranges.h>

#include "tests/simulation/harness/rare_paths.h"

namespace strew {

CampaignSummary CampaignSummary::make_for_seed(uint64_t seed, const RunReport& report) {
  CampaignSummary summary{.errors = {{seed, report.result ? "" : report.result.error().message}},
                          .simulated_seconds = report.simulated_seconds};
  for (const auto& [name, count] : report.event_counts) summary.counters[name] = {count, count > 0 ? 1U : 0U};
  if (!report.result) return summary;
  summary.min_request_count = summary.min_fault_count = 0;
  for (const auto& [name, count] : report.event_counts) {
    if (name == "client.read_succeeded" || name == "client.write_acknowledged") summary.min_request_count += count;
    if (name.starts_with("fault.") && name != "fault.membership_change") summary.min_fault_count += count;
  }
  return summary;
}

void CampaignSummary::add(const CampaignSummary& other) {
  for (const auto& [seed, error] : other.errors) {
    if (errors[seed].empty()) errors[seed] = error;
  }
  for (const auto& [name, counter] : other.counters) {
    counters[name].total += counter.total;
    counters[name].seed_count += counter.seed_count;
  }
  min_request_count = std::min(min_request_count, other.min_request_count);
  min_fault_count = std::min(min_fault_count, other.min_fault_count);
  cpu_seconds += other.cpu_seconds;
  simulated_seconds += other.simulated_seconds;
}

std::vector<std::string_view> CampaignSummary::list_unreached_paths() const {
  std::vector<std::string_view> names;
  for (const RarePathGroup& group : list_rare_paths()) {
    if (errors.size() < group.min_seed_count) continue;
    for (const std::string_view name : group.event_names) {
      const auto counter = counters.find(std::string(name));
      if (counter == counters.end() || counter->second.total == 0) names.push_back(name);
    }
  }
  return names;
}

void CampaignSummary::print_counters() const {
  fmt::print("{:<48} {:>16} {:>8}\n", "event", "count", "seeds");
  for (const auto& [name, counter] : counters) {
    fmt::print("{:<48} {:>16} {:>8}\n", name, counter.total, counter.seed_count);
  }
}

void CampaignSummary::print_result() const {
  std::vector<uint64_t> failed_seeds;
  for (const auto& [seed, error] : errors) {
    if (!error.empty()) failed_seeds.push_back(seed);
  }
  const auto seed_count = static_cast<double>(errors.size());
  if (failed_seeds.size() < errors.size()) {
    fmt::print("each passed seed had at least {} requests and {} faults\n", min_request_count, min_fault_count);
  }
  fmt::print("{} of {} seeds passed; per seed {:.2f} CPU seconds and {:.0f} simulated seconds\n",
             errors.size() - failed_seeds.size(), errors.size(), cpu_seconds / seed_count,
             simulated_seconds / seed_count);
  if (!failed_seeds.empty()) fmt::print("failed seeds: {}\n", fmt::join(failed_seeds, " "));
}

}  // namespace strew
