// The writes for which other gateways have got a token here. One that reaches this process as it exits has an unknown
// outcome, which ends its client's connection. So a reload waits until each has been answered.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/units.h"

namespace strew {

class ExpectedWrites {
 public:
  void add_token(uint64_t token, TimePoint now) { issue_times_[token] = now; }
  void remove_token(uint64_t token) { issue_times_.erase(token); }
  // A forwarder may never use its token.
  void remove_old_tokens(TimePoint now) {
    absl::erase_if(issue_times_, [&](const auto& entry) { return now - entry.second > kMaxTokenAge; });
  }
  bool is_empty() const { return issue_times_.empty(); }

 private:
  static constexpr Duration kMaxTokenAge = 2s;

  absl::flat_hash_map<uint64_t, TimePoint> issue_times_;
};

}  // namespace strew
