#include "journal/batch_format.h"

#include <boost/endian/conversion.hpp>

#include "chunk/codec/block_cipher.h"
#include "erasure/checksum.h"
#include "erasure/reed_solomon.h"
#include "erasure/self_test.h"
#include "journal/serialization.h"

namespace strew {
namespace {

constexpr size_t kPrefixBytes = 8;  // The checksum and the size of the header.
constexpr int kValuesPerRecord = 6;
constexpr uint64_t kRewriteFlag = 4;  // In the value of a record's type.
constexpr uint64_t kMaxPayloadBytes = 8 * kMiB;

bool is_in_header(RecordType type, const BatchHeader& header) {
  return type == RecordType::kData ? header.has_inline_data : header.format_version >= 2;
}

// ISA-L uses its vector kernels from 64 bytes up.
size_t get_body_bytes(const BatchHeader& header, uint64_t payload_bytes) {
  return round_up(divide_rounding_up(payload_bytes + (payload_bytes == 0), header.get_data_count()), 64);
}

void compute_bodies(const BatchHeader& header, const StripePointers& bodies, size_t body_bytes, FragmentSet sources,
                    FragmentSet targets) {
  if (header.is_low_rate) return compute_low_rate_fragments(bodies, body_bytes, sources, targets);
  decode_reed_solomon(bodies, body_bytes, sources, targets);
}

uint32_t compute_slice_checksum(uint32_t header_checksum, size_t index, Bytes body) {
  return compute_checksum(body, header_checksum + index);
}

StripePointers split_into_bodies(const Buffer& stripe) {
  StripePointers pointers;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    pointers[index] = stripe.data() + index * (stripe.size() / kFragmentCount);
  }
  return pointers;
}

// The blocks of a batch's data records are numbered in the order of the records.
BlockTweak make_batch_tweak(const BatchHeader& header, uint32_t block_index) {
  return {header.sequence, static_cast<uint32_t>(std::to_underlying(header.journal)), block_index};
}

// Writes the payloads of either the records that are in the header, or the others. Returns their end.
uint8_t* write_payloads(const BatchHeader& header, std::span<const Record> records, const DataKey* key,
                        bool is_for_header, uint8_t* output) {
  uint32_t block_index = 0;
  for (const Record& record : records) {
    if (is_in_header(record.type, header) != is_for_header) continue;
    if (key != nullptr && record.type == RecordType::kData) {
      BlockCipher(*key, CipherDomain::kJournal)
          .encrypt_blocks(make_batch_tweak(header, block_index), record.payload.span(), output);
      block_index += record.payload.size() / kBlockBytes;
    } else {
      std::ranges::copy(record.payload, output);
    }
    output += record.payload.size();
  }
  return output;
}

uint64_t count_payload_bytes(const BatchHeader& header, std::span<const Record> records, bool is_for_header) {
  uint64_t size_bytes = 0;
  for (const Record& record : records) {
    if (is_in_header(record.type, header) == is_for_header) size_bytes += record.payload.size();
  }
  return size_bytes;
}

Buffer encode_header(const BatchHeader& header, std::span<const Record> records, const DataKey* key,
                     Bytes data_bodies) {
  wire::BatchHeader message;
  if (header.format_version > 1) message.set_data_checksum(compute_checksum(data_bodies));
  message.set_format_version(header.format_version);
  message.set_journal(std::to_underlying(header.journal));
  message.set_sequence(header.sequence);
  message.set_commit(header.commit);
  message.set_truncation(header.truncation);
  if (header.has_markers()) message.set_quorum_end(header.quorum_end);
  message.set_has_inline_data(header.has_inline_data);
  message.set_is_low_rate(header.is_low_rate);
  message.set_key_id(std::to_underlying(header.key_id));
  for (const Record& record : records) {
    const std::array<uint64_t, kValuesPerRecord> values{
        std::to_underlying(record.type) | (record.is_rewrite ? kRewriteFlag : 0),
        std::to_underlying(record.volume),
        record.epoch,
        record.blocks.first,
        record.blocks.get_count(),
        record.payload.size()};
    for (const WriteTag& tag : record.tags) {
      message.add_tagged_records(message.records_size() / kValuesPerRecord);
      message.add_write_tags(tag.slot);
      message.add_write_tags(tag.id);
    }
    message.mutable_records()->Add(values.begin(), values.end());
  }
  std::string& payloads = *message.mutable_index_payloads();
  payloads.resize(count_payload_bytes(header, records, true));
  write_payloads(header, records, key, true, reinterpret_cast<uint8_t*>(payloads.data()));
  return serialize_message(message);
}

bool is_valid_record(std::span<const uint64_t, kValuesPerRecord> values) {
  const uint64_t type = values[0] & ~kRewriteFlag;
  const uint64_t first_block = values[3];
  const uint64_t block_count = values[4];
  const uint64_t payload_bytes = values[5];
  return type <= std::to_underlying(RecordType::kRoot) && first_block < kBlockAddressLimit && block_count > 0 &&
         block_count <= kBlockAddressLimit - first_block && payload_bytes <= kMaxPayloadBytes &&
         (type != std::to_underlying(RecordType::kData) || payload_bytes == block_count * kBlockBytes);
}

bool decode_tags(const wire::BatchHeader& message, std::span<Record> records) {
  if (message.write_tags_size() != 2 * message.tagged_records_size()) return false;
  for (int index = 0; index < message.tagged_records_size(); ++index) {
    const uint32_t record_index = message.tagged_records(index);
    if (record_index >= records.size()) return false;
    records[record_index].tags.push_back({message.write_tags(2 * index), message.write_tags(2 * index + 1)});
  }
  return true;
}

EncodedBatch encode_slices(const BatchHeader& header, std::span<const Record> records, const DataKey* key) {
  const size_t body_bytes = get_body_bytes(header, count_payload_bytes(header, records, false));
  const size_t data_bytes = header.get_data_count() * body_bytes;
  const Buffer stripe = Buffer::allocate(kFragmentCount * body_bytes);
  std::fill(write_payloads(header, records, key, false, stripe.data()), stripe.data() + data_bytes, 0);
  const Buffer encoded_header = encode_header(header, records, key, stripe.span().first(data_bytes));
  compute_bodies(header, split_into_bodies(stripe), body_bytes, header.get_data_indexes(), ~header.get_data_indexes());

  const uint32_t header_checksum = compute_checksum(encoded_header.span());
  const Buffer prefixes = Buffer::allocate(kFragmentCount * kPrefixBytes);
  EncodedBatch slices;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    const Buffer prefix = prefixes.slice(index * kPrefixBytes, kPrefixBytes);
    const Buffer body = stripe.slice(index * body_bytes, body_bytes);
    boost::endian::store_little_u32(prefix.data(), compute_slice_checksum(header_checksum, index, body.span()));
    boost::endian::store_little_u32(prefix.data() + 4, encoded_header.size());
    slices[index] = {prefix, encoded_header, body};
  }
  return slices;
}

}  // namespace

EncodedBatch encode_batch(BatchHeader header, std::span<const Record> records, const DataKey& key) {
  STREW_CHECK(header.format_version >= 4);
  header.key_id = key.id;
  return encode_slices(header, records, &key);
}

EncodedBatch encode_stored_batch(const BatchHeader& header, std::span<const Record> stored_records) {
  return encode_slices(header, stored_records, nullptr);
}

bool has_valid_slice_checksum(size_t index, Bytes slice) {
  if (slice.size() < kPrefixBytes) return false;
  const size_t header_bytes = boost::endian::load_little_u32(slice.data() + 4);
  const Bytes content = slice.subspan(kPrefixBytes);
  return header_bytes <= content.size() && boost::endian::load_little_u32(slice.data()) ==
                                               compute_slice_checksum(compute_checksum(content.first(header_bytes)),
                                                                      index, content.subspan(header_bytes));
}

Result<> BatchSlices::add_slice(JournalId journal, uint64_t sequence, size_t index, const Buffer& slice) {
  const auto make_corruption = [&](std::string_view cause) {
    return make_error(ErrorCode::kCorrupt, "slice {} of batch {} of journal {} {}", index, sequence, journal, cause);
  };
  if (!has_valid_slice_checksum(index, slice.span())) return make_corruption("fails its checksum");
  const size_t header_bytes = boost::endian::load_little_u32(slice.data() + 4);
  const Bytes header = slice.span().subspan(kPrefixBytes, header_bytes);
  Buffer body = slice.slice(kPrefixBytes + header_bytes, slice.size() - kPrefixBytes - header_bytes);
  wire::BatchHeader message;
  const bool is_parsed = parse_message(header, message);
  if (message.format_version() > kBatchFormatVersion) {
    return make_error(ErrorCode::kInvalidArgument,
                      "batch {} of journal {} has format version {}, and this program reads version {}: upgrade it",
                      sequence, journal, message.format_version(), kBatchFormatVersion);
  }
  if (!is_parsed || message.format_version() == 0 || message.records_size() % kValuesPerRecord != 0) {
    return make_corruption("has a malformed header");
  }

  if (JournalId{message.journal()} != journal || message.sequence() != sequence || message.commit() > sequence ||
      message.truncation() > message.commit()) {
    return make_corruption("belongs to another batch");
  }
  const BatchHeader parsed{journal,
                           sequence,
                           message.commit(),
                           message.truncation(),
                           message.format_version(),
                           message.quorum_end(),
                           message.has_inline_data(),
                           message.is_low_rate(),
                           DataKeyId{message.key_id()}};
  if (parsed.is_low_rate && parsed.format_version < 4) return make_corruption("is coded 3+9 before version 4");
  if (parsed.quorum_end > sequence || (parsed.has_markers() && parsed.quorum_end < parsed.commit)) {
    return make_corruption("has a quorum_end that is not between its commit and its sequence");
  }
  std::vector<Record> records;
  std::vector<uint32_t> payload_sizes;
  uint64_t payload_bytes = 0;
  uint64_t index_payload_bytes = 0;
  for (int offset = 0; offset < message.records_size(); offset += kValuesPerRecord) {
    const std::span<const uint64_t, kValuesPerRecord> values(message.records().data() + offset, kValuesPerRecord);
    if (!is_valid_record(values)) return make_corruption("has a malformed record");
    records.push_back({static_cast<RecordType>(values[0] & ~kRewriteFlag),
                       static_cast<VolumeId>(values[1]),
                       static_cast<uint32_t>(values[2]),
                       {values[3], values[3] + values[4]}});
    records.back().is_rewrite = (values[0] & kRewriteFlag) != 0;
    payload_sizes.push_back(values[5]);
    (is_in_header(records.back().type, parsed) ? index_payload_bytes : payload_bytes) += values[5];
  }
  if (!decode_tags(message, records)) return make_corruption("has a malformed write tag");
  if (body.size() != get_body_bytes(parsed, payload_bytes) || index_payload_bytes != message.index_payloads().size()) {
    return make_corruption("has the wrong size");
  }
  if (indexes_.any() &&
      (payload_sizes != payload_sizes_ || message.format_version() != header_.format_version ||
       parsed.has_inline_data != header_.has_inline_data || parsed.is_low_rate != header_.is_low_rate ||
       parsed.key_id != header_.key_id || !std::ranges::equal(records, records_, {}, &Record::type, &Record::type))) {
    return make_corruption("has other records than the earlier slices");
  }
  if (indexes_.none() && index_payload_bytes > 0)
    index_payloads_ = Buffer::copy_from(to_bytes(message.index_payloads()));
  header_ = parsed;
  is_self_contained_ = parsed.has_markers() && payload_bytes == 0;
  data_checksum_ = message.data_checksum();
  records_ = std::move(records);
  payload_sizes_ = std::move(payload_sizes);
  bodies_[index] = std::move(body);
  indexes_.set(index);
  return {};
}

// Version 1 has no checksum, so the result is encoded again and must agree with every parity slice.
bool BatchSlices::decode_data(FragmentSet sources, const Buffer& data) const {
  const size_t body_bytes = data.size() / header_.get_data_count();
  const FragmentSet data_indexes = header_.get_data_indexes();
  StripePointers pointers;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    pointers[index] = data_indexes[index] ? data.data() + index * body_bytes : bodies_[index].data();
  }
  compute_bodies(header_, pointers, body_bytes, sources, data_indexes & ~sources);
  if (header_.format_version > 1) return compute_checksum(data.span()) == data_checksum_;
  const Buffer parity = Buffer::allocate(body_bytes);
  for (size_t index = kDataFragmentCount; index < kFragmentCount; ++index) {
    if (!indexes_[index]) continue;
    pointers[index] = parity.data();
    decode_reed_solomon(pointers, body_bytes, kDataFragments, FragmentSet().set(index));
    if (!std::ranges::equal(parity, bodies_[index])) return false;
  }
  return true;
}

// Each choice of parity slices is tried twice, because a fault of this process may be transient.
FragmentSet BatchSlices::assemble_data(const Buffer& data) const {
  const size_t data_count = header_.get_data_count();
  const auto copy_bodies = [&] {
    for (size_t index = 0; index < data_count; ++index) {
      std::ranges::copy(bodies_[index], data.data() + index * (data.size() / data_count));
    }
  };
  copy_bodies();
  const FragmentSet missing = header_.get_data_indexes() & ~indexes_;
  if (missing.none() || indexes_.count() < data_count) return missing;
  for (unsigned attempt = 0; attempt < 2U << (kFragmentCount - data_count); ++attempt) {
    const FragmentSet parity(attempt << data_count);
    const FragmentSet sources = (indexes_ & header_.get_data_indexes()) | parity;
    if (sources.count() != data_count || (parity & ~indexes_).any()) continue;
    if (decode_data(sources, data)) return {};
    copy_bodies();
  }
  // A faulty process must not declare a loss. Another gateway takes the journal over.
  STREW_CHECK(run_coding_self_test().has_value());
  return missing;
}

void BatchSlices::release_slices(std::vector<Record> decoded_records) {
  // A slice would keep the inline data in memory.
  for (Record& record : decoded_records) {
    record.payload = record.type == RecordType::kData ? Buffer() : Buffer::copy_from(record.payload.span());
  }
  records_ = std::move(decoded_records);
  is_released_ = true;
  index_payloads_ = {};
  bodies_ = {};
}

std::vector<Record> BatchSlices::decode_stored_records() const {
  STREW_CHECK(indexes_.any());
  if (is_released_) return records_;
  const size_t body_bytes = std::ranges::max(bodies_, {}, &Buffer::size).size();
  const Buffer data = Buffer::allocate(header_.get_data_count() * body_bytes);
  const FragmentSet missing = assemble_data(data);
  std::vector<Record> records = records_;
  size_t offset = 0;
  size_t index_offset = 0;
  for (size_t index = 0; index < records.size(); ++index) {
    Record& record = records[index];
    const size_t size_bytes = payload_sizes_[index];
    record.sequence = header_.sequence;
    if (is_in_header(record.type, header_)) {
      record.payload = index_payloads_.slice(index_offset, size_bytes);
      index_offset += size_bytes;
      continue;
    }
    for (size_t body = offset / body_bytes; body * body_bytes < offset + size_bytes; ++body) {
      record.is_lost = record.is_lost || missing[body];
    }
    if (!record.is_lost) record.payload = data.slice(offset, size_bytes);
    offset += size_bytes;
  }
  return records;
}

Result<std::vector<Record>> BatchSlices::decode_records(const DataKeyRing& keys) const {
  STREW_CHECK(!is_released_);
  if (header_.key_id == DataKeyId{}) return decode_stored_records();
  ASSIGN_OR_RETURN(const DataKey* key, keys.get_key(header_.key_id));
  std::vector<Record> records = decode_stored_records();
  const BlockCipher cipher(*key, CipherDomain::kJournal);
  uint32_t block_index = 0;
  for (Record& record : records) {
    if (record.type != RecordType::kData) continue;
    // A coded payload is in a buffer of this call, and an inline one in that of the slices.
    if (header_.has_inline_data) record.payload = Buffer::copy_from(record.payload.span());
    cipher.decrypt_blocks(make_batch_tweak(header_, block_index), record.payload.span(), record.payload.data());
    block_index += record.blocks.get_count();
  }
  return records;
}

}  // namespace strew
