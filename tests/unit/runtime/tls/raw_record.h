// Authentic TLS records with arbitrary plaintext, for tests and fuzzers.
#pragma once

#include <boost/endian/conversion.hpp>

#include "runtime/tls/record_layer.h"

namespace strew {

// plaintext includes the content type and the padding.
inline Buffer encrypt_raw_record(TrafficKey& key, Bytes plaintext) {
  std::array<uint8_t, RecordLayer::kHeaderBytes> header{23, 3, 3};
  Buffer record = Buffer::allocate(header.size() + plaintext.size() + TrafficKey::kTagBytes);
  boost::endian::store_big_u16(&header[3], record.size() - header.size());
  key.start_record(header);
  key.encrypt(plaintext, std::ranges::copy(header, record.data()).out);
  key.finish_encryption(record.end() - TrafficKey::kTagBytes);
  return record;
}

}  // namespace strew
