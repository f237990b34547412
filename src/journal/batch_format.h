// Codes a journal batch into 12 slices and back. See docs/formats/volume.md.
//
// Only the blocks of data records are erasure-coded. Every slice has a whole copy of the other records, which locate
// stored chunks. So a batch that cannot be decoded loses no more than its own blocks.
//
// The blocks are encrypted before they are coded or copied, so slices are verified, decoded and made again without a
// key.
#pragma once

#include <array>
#include <vector>

#include "erasure/low_rate_code.h"
#include "journal/record.h"
#include "protocol/data_key.h"

namespace strew {

inline constexpr uint32_t kBatchFormatVersion = 4;

struct BatchHeader {
  JournalId journal{};
  uint64_t sequence = 0;
  uint64_t commit = 0;      // Every batch below it was acknowledged.
  uint64_t truncation = 0;  // No batch below it is needed.
  uint32_t format_version = kBatchFormatVersion;
  // Every batch below it has had 10 slices in one lane. This batch is a marker for those.
  uint64_t quorum_end = commit;
  bool has_inline_data = false;  // Every slice has a whole copy of the data records too.
  bool is_low_rate = false;      // The data is coded 3+9 instead of 8+4, and 12 slices in one lane replace a marker.
  DataKeyId key_id{};            // It is 0 if the data records are in plaintext, as they are before version 4.

  size_t get_data_count() const { return is_low_rate ? kLowRateDataCount : kDataFragmentCount; }
  FragmentSet get_data_indexes() const { return {(1U << get_data_count()) - 1}; }
  // Whether the writer acknowledges a batch that is coded 8+4 only after a marker for it has had 10 slices.
  bool has_markers() const { return format_version >= 3; }
};

using EncodedBatch = std::array<BufferChain, kFragmentCount>;

// The payload size of a data record that takes as much space in the slices as the record.
inline uint64_t get_coded_bytes(const Record& record) {
  return record.payload.size() * (record.type == RecordType::kData ? 1 : kDataFragmentCount) +
         record.tags.size() * sizeof(WriteTag) * kDataFragmentCount;
}

// Encrypts the data records, and sets the stored header's key_id.
EncodedBatch encode_batch(BatchHeader header, std::span<const Record> records, const DataKey& key);
// For the header and the records that BatchSlices has returned. The result equals the writer's slices.
EncodedBatch encode_stored_batch(const BatchHeader& header, std::span<const Record> stored_records);

// Whether the slice is one that encode_batch has made for this index, in any format version.
bool has_valid_slice_checksum(size_t index, Bytes slice);

// The valid slices of one batch that have been found so far.
class BatchSlices {
 public:
  // Verifies the slice against the journal, sequence and index that it was stored under. Returns kCorrupt otherwise,
  // and kInvalidArgument for an intact slice of a newer format.
  Result<> add_slice(JournalId journal, uint64_t sequence, size_t index, const Buffer& slice);

  FragmentSet get_indexes() const { return indexes_; }
  // It has no coded data, so one slice restores it and it needs no marker. Never true before version 3.
  bool is_self_contained() const { return is_self_contained_; }
  bool is_decodable() const { return is_self_contained_ || indexes_.count() >= header_.get_data_count(); }
  // Until then a further slice can help even a decodable batch, because the writer may have computed wrong parity.
  bool has_all_data() const { return is_self_contained_ || (header_.get_data_indexes() & ~indexes_).none(); }
  // These two need one slice. The records have no payload.
  const BatchHeader& get_header() const { return header_; }
  const std::vector<Record>& get_record_headers() const { return records_; }
  // Needs one slice. Unless the batch is decodable, a record is lost if a part of it is in a missing slice. The
  // payloads are as they are stored.
  std::vector<Record> decode_stored_records() const;
  // The same, with the data records decrypted. Returns kUnavailable if keys lacks the batch's key.
  Result<std::vector<Record>> decode_records(const DataKeyRing& keys) const;
  // Frees the slices. decode_stored_records then returns its earlier result, which is passed here, without the payloads
  // of the data records. No slice may be added any more.
  void release_slices(std::vector<Record> decoded_records);
  bool is_released() const { return is_released_; }

 private:
  // Fills in the data bodies, and returns those that are neither stored nor decoded to what the writer sent.
  FragmentSet assemble_data(const Buffer& data) const;
  bool decode_data(FragmentSet sources, const Buffer& data) const;

  uint32_t data_checksum_ = 0;
  bool is_self_contained_ = false;
  bool is_released_ = false;
  FragmentSet indexes_;
  BatchHeader header_;
  std::vector<Record> records_;
  std::vector<uint32_t> payload_sizes_;
  Buffer index_payloads_;
  std::array<Buffer, kFragmentCount> bodies_;
};

}  // namespace strew
