// A journal's truncation deletes batches, and a takeover believes the highest one that any single member reports.
// So the owner computes its checksum when it advances it, and each receiver verifies that before it acts.
#pragma once

#include <array>
#include <boost/endian/conversion.hpp>

#include "base/result.h"
#include "erasure/checksum.h"

namespace strew {

inline uint32_t compute_truncation_checksum(uint64_t journal, uint64_t truncation) {
  std::array<uint8_t, 2 * sizeof(uint64_t)> bytes{};
  boost::endian::store_little_u64(bytes.data(), journal);
  boost::endian::store_little_u64(&bytes[sizeof(uint64_t)], truncation);
  return compute_checksum(bytes);
}

// Returns kCorrupt for a wrong checksum. A gateway of cluster version 1 sends none.
template <typename Request>
Result<> verify_truncation(uint64_t journal, const Request& request) {
  if (!request.has_truncation_checksum() ||
      request.truncation_checksum() == compute_truncation_checksum(journal, request.truncation())) {
    return {};
  }
  return make_error(ErrorCode::kCorrupt, "truncation {} of journal {} fails its checksum", request.truncation(),
                    journal);
}

}  // namespace strew
