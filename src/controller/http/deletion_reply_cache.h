// The replies to a term's latest successful DELETE requests. The HTTP server repeats a request whose change was applied
// but not yet copied to the holders, and the repetition no longer finds what was deleted or accepted.
#pragma once

#include <algorithm>
#include <deque>

#include "protocol/api_service.pb.h"

namespace strew::api {

class DeletionReplyCache {
 public:
  // A request_id of 0 is never a repetition.
  const wire::ApiResponse* find_reply(uint64_t request_id) const {
    const auto found = std::ranges::find(entries_, request_id, &Entry::request_id);
    return request_id == 0 || found == entries_.end() ? nullptr : &found->reply;
  }

  void add_reply(uint64_t request_id, const wire::ApiResponse& reply) {
    if (entries_.size() == kMaxEntryCount) entries_.pop_front();
    entries_.push_back({request_id, reply});
  }

 private:
  struct Entry {
    uint64_t request_id = 0;
    wire::ApiResponse reply;
  };

  static constexpr size_t kMaxEntryCount = 1024;

  std::deque<Entry> entries_;
};

}  // namespace strew::api
