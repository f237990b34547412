#include "controller/view/disk_feed.h"

#include <isa-l/crc64.h>

#include "base/buffer.h"
#include "protocol/space_reserve.h"

namespace strew {
namespace {

// Gateways predict the space reserves from used_bytes, so its resolution grows as the disk fills.
uint64_t round_used_bytes(const wire::DiskInfo& disk) {
  const uint64_t reserved_bytes = get_reserved_bytes(disk.capacity_bytes(), wire::TRAFFIC_CLIENT);
  const bool is_nearly_full = disk.used_bytes() + 2 * reserved_bytes > disk.capacity_bytes();
  const uint64_t step_bytes = std::max<uint64_t>(1, disk.capacity_bytes() / (is_nearly_full ? 10'000 : 200));
  return disk.used_bytes() / step_bytes * step_bytes;
}

uint64_t compute_disk_digest(wire::DiskInfo disk) {
  disk.set_used_bytes(round_used_bytes(disk));
  const std::string encoded = disk.SerializeAsString();
  // A CRC is linear, so equal changes to two disks could otherwise cancel in the sum of their page.
  const uint64_t product = crc64_ecma_refl(0, to_bytes(encoded).data(), encoded.size()) * 0x9e3779b97f4a7c15;
  return product ^ (product >> 32);
}

}  // namespace

void DiskFeed::publish_disk(wire::DiskInfo disk) {
  pages_.resize(std::max<size_t>(pages_.size(), disk.id() / kDisksPerPage + 1));
  publications_.resize(pages_.size() * kDisksPerPage);
  Publication& publication = publications_[disk.id()];
  const uint64_t digest = compute_disk_digest(disk);
  if (digest == publication.digest) return;
  Page& page = pages_[disk.id() / kDisksPerPage];
  page = {++cursor_, page.digest - publication.digest + digest};
  wire::ClusterViewChanges change;
  *change.add_disks() = std::move(disk);
  publication = {cursor_, digest, change.SerializeAsString()};
}

std::vector<uint32_t> DiskFeed::list_changed_disks(uint64_t cursor) const {
  std::vector<uint32_t> disk_ids;
  for (size_t index = 0; index < pages_.size(); ++index) {
    if (pages_[index].cursor > cursor) add_page_disks(index, cursor, disk_ids);
  }
  return disk_ids;
}

std::vector<uint32_t> DiskFeed::list_differing_disks(const google::protobuf::RepeatedField<uint64_t>& digests) const {
  std::vector<uint32_t> disk_ids;
  for (int index = 0; index < std::ssize(pages_); ++index) {
    if (index >= digests.size() || digests[index] != pages_[index].digest) add_page_disks(index, 0, disk_ids);
  }
  return disk_ids;
}

void DiskFeed::add_page_disks(size_t page_index, uint64_t cursor, std::vector<uint32_t>& disk_ids) const {
  for (size_t id = page_index * kDisksPerPage; id < (page_index + 1) * kDisksPerPage; ++id) {
    if (publications_[id].cursor > cursor) disk_ids.push_back(id);
  }
}

void DiskFeed::fill_response(const std::vector<uint32_t>& disk_ids, wire::GetClusterViewResponse& response) const {
  response.set_disk_cursor(cursor_);
  for (const uint32_t id : disk_ids) {
    response.mutable_changes()->append(publications_[id].encoded_change);
    const uint32_t page_index = id / kDisksPerPage;
    if (!response.disk_pages().empty() && *response.disk_pages().rbegin() == page_index) continue;
    response.add_disk_pages(page_index);
    response.add_disk_digests(pages_[page_index].digest);
  }
}

}  // namespace strew
