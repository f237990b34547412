// The replies to a term's latest successful deletions. The HTTP server repeats a request whose change was applied but
// not yet copied to the holders, and the repetition no longer finds the object.
#pragma once

#include <algorithm>
#include <deque>

#include "base/result.h"
#include "protocol/controller.pb.h"

namespace strew::api {

class DeletionReplyCache {
 public:
  // Stores a successful reply, and replaces kNotFound by the stored one. A request_id of 0 is never a repetition.
  void reconcile_reply(uint64_t request_id, Result<wire::ApiResponse>& reply) {
    if (request_id == 0) return;
    if (reply) {
      if (entries_.size() == kMaxEntryCount) entries_.pop_front();
      entries_.push_back({request_id, *reply});
    } else if (reply.error().code == ErrorCode::kNotFound) {
      const auto found = std::ranges::find(entries_, request_id, &Entry::request_id);
      if (found != entries_.end()) reply = found->reply;
    }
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
