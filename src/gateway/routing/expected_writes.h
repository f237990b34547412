// The writes for which other gateways have got a token here. One that reaches this process as it exits has an unknown
// outcome, which ends its client's connection. So a reload waits until each has been answered or returned, or has not
// been renewed. A forwarder confirms a token that it has not renewed before it sends the write.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>

#include "base/units.h"

namespace strew {

class ExpectedWrites {
 public:
  // expiry_time is kNoDeadline for a write that has arrived.
  void expect_write(uint64_t write_id, uint64_t token, TimePoint expiry_time) {
    Write& write = writes_[write_id];
    write = {token, std::max(write.expiry_time, expiry_time)};
  }
  void renew_write(uint64_t write_id, TimePoint expiry_time) {
    if (const auto entry = writes_.find(write_id); entry != writes_.end())
      expect_write(write_id, entry->second.token, expiry_time);
  }
  // Returns the token, if the write was expected.
  std::optional<uint64_t> remove_write(uint64_t write_id) {
    const auto node = writes_.extract(write_id);
    return node.empty() ? std::nullopt : std::optional(node.mapped().token);
  }
  void remove_expired_writes(TimePoint now) {
    absl::erase_if(writes_, [&](const auto& entry) { return now >= entry.second.expiry_time; });
  }
  bool has_write(TimePoint now) const {
    return std::ranges::any_of(writes_, [&](const auto& entry) { return now < entry.second.expiry_time; });
  }

 private:
  struct Write {
    uint64_t token = 0;
    TimePoint expiry_time = TimePoint::min();
  };

  absl::flat_hash_map<uint64_t, Write> writes_;  // By ForwardRequest::write_id.
};

}  // namespace strew
