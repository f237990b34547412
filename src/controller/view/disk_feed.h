// The disks as gateways see them, encoded once for all of them. No I/O.
//
// Within a term, a cursor selects the changes. Across terms, the digest of each page of disk IDs does. A digest covers
// used_bytes only in the steps in which that is published, so two leaders agree on it without sharing any history.
#pragma once

#include <string>
#include <vector>

#include "protocol/common.pb.h"
#include "protocol/view_service.pb.h"

namespace strew {

class DiskFeed {
 public:
  // Does nothing if only used_bytes has changed, within one step.
  void publish_disk(wire::DiskInfo disk);

  uint64_t get_cursor() const { return cursor_; }
  size_t get_id_limit() const { return publications_.size(); }

  // Both return ascending disk IDs.
  std::vector<uint32_t> list_changed_disks(uint64_t cursor) const;
  std::vector<uint32_t> list_differing_disks(const google::protobuf::RepeatedField<uint64_t>& digests) const;
  // Adds the disks and the digests of their pages, and sets disk_cursor.
  void fill_response(const std::vector<uint32_t>& disk_ids, wire::GetClusterViewResponse& response) const;

 private:
  static constexpr uint32_t kDisksPerPage = 32;

  struct Publication {
    uint64_t cursor = 0;  // 0 for an unused ID.
    uint64_t digest = 0;
    std::string encoded_change;
  };
  struct Page {
    uint64_t cursor = 0;  // The highest of its disks.
    uint64_t digest = 0;  // The sum over its disks.
  };

  void add_page_disks(size_t page_index, uint64_t cursor, std::vector<uint32_t>& disk_ids) const;

  uint64_t cursor_ = 0;
  std::vector<Publication> publications_;  // By disk ID, for whole pages.
  std::vector<Page> pages_;
};

}  // namespace strew
