// The IDs of the latest API requests of one kind, so that a repeated or delayed request takes effect once.
#pragma once

#include <google/protobuf/repeated_field.h>

#include <algorithm>

namespace strew {

using RequestHistory = google::protobuf::RepeatedField<uint64_t>;  // Oldest first.

// A request_id of 0 is never a repetition.
inline bool is_repeated_request(const RequestHistory& history, uint64_t request_id) {
  return request_id != 0 && std::ranges::count(history, request_id) > 0;
}

inline void record_request(RequestHistory& history, uint64_t request_id, int max_request_count = 16) {
  if (history.size() >= max_request_count) history.erase(history.begin());
  history.Add(request_id);
}

}  // namespace strew
