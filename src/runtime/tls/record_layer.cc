#include "runtime/tls/record_layer.h"

#include <openssl/crypto.h>
#include <openssl/ssl.h>

#include <boost/algorithm/hex.hpp>
#include <boost/endian/conversion.hpp>

namespace strew {
namespace {

using RecordHeader = std::array<uint8_t, RecordLayer::kHeaderBytes>;

// Every protected record claims to be application data of TLS 1.2.
constexpr std::array<uint8_t, 3> kHeaderPrefix{SSL3_RT_APPLICATION_DATA, 3, 3};
// No TLS version assigns this type. The other 4 bytes of the header are the size of the content.
constexpr uint8_t kIntegrityOnlyType = 0xe0;
constexpr size_t kMessageHeaderBytes = 4;
constexpr std::array<uint8_t, 5> kKeyUpdate{SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_NOT_REQUESTED};
constexpr std::array<uint8_t, 2> kCloseNotify{SSL3_AL_WARNING, SSL_AD_CLOSE_NOTIFY};

template <typename... Arguments>
std::unexpected<Error> make_protocol_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kInvalidArgument, "TLS failed: {}",
                    fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Removes the padding and the content type from the end of plaintext. Returns 0 if all of it was padding.
uint8_t remove_content_type(MutableBytes& plaintext) {
  uint8_t type = 0;
  for (; type == 0 && !plaintext.empty(); plaintext = plaintext.first(plaintext.size() - 1)) type = plaintext.back();
  return type;
}

Result<> handle_alert(Bytes content) {
  if (content.size() != kCloseNotify.size()) return make_protocol_error("an alert has {} bytes", content.size());
  const uint8_t description = content[1];
  if (description == SSL_AD_USER_CANCELLED) return {};  // close_notify follows it.
  if (description == SSL_AD_CLOSE_NOTIFY) return make_error(ErrorCode::kClosed, "the peer closed the connection");
  return make_protocol_error("the peer sent alert {} ({})", description, SSL_alert_desc_string_long(description));
}

}  // namespace

TrafficSecrets::~TrafficSecrets() {
  if (client) OPENSSL_cleanse(client->data(), client->size());
  if (server) OPENSSL_cleanse(server->data(), server->size());
}

void TrafficSecrets::parse_key_log_line(std::string_view line) {
  const std::string_view digits = line.substr(line.rfind(' ') + 1);
  if (digits.size() != 2 * sizeof(Secret)) return;
  if (line.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) boost::algorithm::unhex(digits, client.emplace().begin());
  if (line.starts_with("SERVER_TRAFFIC_SECRET_0 ")) boost::algorithm::unhex(digits, server.emplace().begin());
}

RecordLayer::RecordLayer(TlsRole role, const Secret& client_secret, const Secret& server_secret,
                         uint64_t records_per_key)
    : role_(role),
      records_per_key_(records_per_key),
      send_key_(role == TlsRole::kClient ? client_secret : server_secret),
      receive_key_(role == TlsRole::kClient ? server_secret : client_secret) {}

Buffer RecordLayer::encrypt(ByteQueue& plaintext, size_t size, TlsContentType type) {
  const size_t record_count = (size + kMaxContentBytes - 1) / kMaxContentBytes;
  const size_t max_update_count = 1 + record_count / records_per_key_;
  const Buffer output =
      Buffer::allocate(size + record_count * kOverheadBytes + max_update_count * (kKeyUpdate.size() + kOverheadBytes));
  uint8_t* cursor = output.data();
  for (size_t offset = 0; offset < size; offset += kMaxContentBytes) {
    cursor = update_send_key(cursor);
    cursor = encrypt_record(plaintext, std::min(kMaxContentBytes, size - offset), type, cursor);
  }
  return output.slice(0, cursor - output.data());
}

uint8_t* RecordLayer::update_send_key(uint8_t* destination) {
  if (!std::exchange(is_key_update_requested_, false) && send_key_.get_record_count() < records_per_key_) {
    return destination;
  }
  ByteQueue message({Buffer::copy_from(kKeyUpdate)});
  uint8_t* end = encrypt_record(message, message.size(), TlsContentType::kHandshake, destination);
  send_key_.update_secret();
  return end;
}

// The tag covers only the content: GCM authenticates its size, and that nothing was encrypted, which no other record
// can claim because it encrypts at least its content type.
Buffer RecordLayer::authenticate(const BufferChain& content) {
  const size_t size = get_total_size(content);
  STREW_CHECK(size > 0 && size <= kMaxUnencryptedBytes);
  const Buffer output = Buffer::allocate(kKeyUpdate.size() + kOverheadBytes + sizeof(IntegrityPrefix));
  uint8_t* header = update_send_key(output.data());
  header[0] = kIntegrityOnlyType;
  boost::endian::store_big_u32(header + 1, size);
  send_key_.start_gmac();
  send_key_.extend_gmac_with_prefetch(content);
  const uint8_t* end = std::ranges::copy(send_key_.finish_gmac(), header + kHeaderBytes).out;
  return output.slice(0, end - output.data());
}

std::optional<size_t> RecordLayer::take_integrity_prefix(ByteQueue& input) {
  if (!allows_integrity_only_records_ || failure_ || !unread_plaintext_.empty() ||
      input.size() < sizeof(IntegrityPrefix)) {
    return std::nullopt;
  }
  input.copy_prefix(integrity_prefix_);
  if (integrity_prefix_[0] != kIntegrityOnlyType) return std::nullopt;
  const size_t size = boost::endian::load_big_u32(&integrity_prefix_[1]);
  if (size == 0 || size > kMaxUnencryptedBytes || !message_header_.empty()) {
    failure_ = make_protocol_error("an integrity-only record of {} bytes is unexpected", size).error();
    return std::nullopt;
  }
  input.consume(sizeof(IntegrityPrefix), [](Bytes) {});
  receive_key_.start_gmac();
  return size;
}

bool RecordLayer::verify_content(MutableBytes content) {
  const TrafficKey::Tag expected = receive_key_.finish_gmac();
  if (CRYPTO_memcmp(expected.data(), &integrity_prefix_[kHeaderBytes], expected.size()) == 0) return true;
  std::ranges::fill(content, uint8_t{0});
  failure_ = make_protocol_error("a record of {} bytes has a wrong authentication tag", content.size()).error();
  return false;
}

Buffer RecordLayer::encrypt_close_notify() {
  ByteQueue alert({Buffer::copy_from(kCloseNotify)});
  return encrypt(alert, alert.size(), TlsContentType::kAlert);
}

uint8_t* RecordLayer::encrypt_record(ByteQueue& plaintext, size_t size, TlsContentType type, uint8_t* destination) {
  boost::endian::store_big_u16(std::ranges::copy(kHeaderPrefix, destination).out, size + kOverheadBytes - kHeaderBytes);
  send_key_.start_record({destination, kHeaderBytes});
  uint8_t* cursor = destination + kHeaderBytes;
  const auto encrypt_part = [&](Bytes part) { send_key_.encrypt(part, std::exchange(cursor, cursor + part.size())); };
  plaintext.consume(size, encrypt_part);
  encrypt_part(std::array{std::to_underlying(type)});
  send_key_.finish_encryption(cursor);
  return cursor + TrafficKey::kTagBytes;
}

size_t RecordLayer::decrypt(ByteQueue& input, MutableBytes destination) {
  size_t offset = std::min(unread_plaintext_.size(), destination.size());
  if (offset > 0) {
    const Buffer unread = std::exchange(unread_plaintext_, {});
    std::copy_n(unread.data(), offset, destination.data());
    if (offset < unread.size()) unread_plaintext_ = unread.slice(offset, unread.size() - offset);
  }
  while (offset < destination.size() && !failure_) {
    Result<size_t> size = get_record_size(input);
    if (size == size_t{0}) break;
    if (size) size = decrypt_record(input, *size, destination.subspan(offset));
    if (size) {
      offset += *size;
    } else {
      failure_ = std::move(size.error());
    }
  }
  return offset;
}

Result<size_t> RecordLayer::get_record_size(const ByteQueue& input) const {
  if (input.size() < kHeaderBytes) return 0;
  RecordHeader header{};
  input.copy_prefix(header);
  if (header[0] == kIntegrityOnlyType && allows_integrity_only_records_) return 0;
  const size_t size = kHeaderBytes + boost::endian::load_big_u16(header.data() + kHeaderPrefix.size());
  if (header[0] != kHeaderPrefix[0]) return make_protocol_error("a record of type {} is not encrypted", header[0]);
  if (size < kOverheadBytes || size > kMaxRecordBytes) {
    return make_protocol_error("a record has {} bytes, expected {} to {}", size, kOverheadBytes, kMaxRecordBytes);
  }
  return size <= input.size() ? size : 0;
}

Result<size_t> RecordLayer::decrypt_record(ByteQueue& input, size_t record_size, MutableBytes destination) {
  const size_t size = record_size - kHeaderBytes - TrafficKey::kTagBytes;
  MutableBytes head = destination.first(std::min(size, destination.size()));
  const Buffer overflow = head.size() < size ? Buffer::allocate(size - head.size()) : Buffer();
  MutableBytes tail = overflow.span();

  RecordHeader header{};
  input.consume_into(header);
  receive_key_.start_record(header);
  for (const MutableBytes output : {head, tail}) {
    uint8_t* cursor = output.data();
    input.consume(output.size(),
                  [&](Bytes part) { receive_key_.decrypt(part, std::exchange(cursor, cursor + part.size())); });
  }
  TrafficKey::Tag tag{};
  input.consume_into(tag);
  if (!receive_key_.finish_decryption(tag)) {
    std::ranges::fill(head, uint8_t{0});
    return make_protocol_error("a record of {} bytes has a wrong authentication tag", record_size);
  }

  uint8_t type = remove_content_type(tail);
  if (type == 0) type = remove_content_type(head);
  if (type == std::to_underlying(TlsContentType::kApplicationData) && message_header_.empty()) {
    if (!tail.empty()) unread_plaintext_ = overflow.slice(0, tail.size());
    return head.size();
  }
  const Buffer content = flatten({Buffer::copy_from(head), overflow.slice(0, tail.size())});
  RETURN_IF_ERROR(handle_control_record(TlsContentType{type}, content.span()));
  return 0;
}

Result<> RecordLayer::handle_control_record(TlsContentType type, Bytes content) {
  if (type == TlsContentType::kHandshake && !content.empty()) return handle_handshake_record(content);
  if (type == TlsContentType::kAlert && message_header_.empty()) return handle_alert(content);
  return make_protocol_error("unexpected record with content type {} and {} bytes", std::to_underlying(type),
                             content.size());
}

Result<> RecordLayer::handle_handshake_record(Bytes content) {
  while (!content.empty()) {
    size_t size = 1;
    if (message_header_.size() < kMessageHeaderBytes) {
      message_header_.push_back(content[0]);
      if (message_header_.size() == kMessageHeaderBytes) RETURN_IF_ERROR(check_message_header());
    } else if (message_header_[0] == SSL3_MT_KEY_UPDATE) {
      if (content[0] > SSL_KEY_UPDATE_REQUESTED) return make_protocol_error("a KeyUpdate has value {}", content[0]);
      if (content.size() > 1) return make_protocol_error("a KeyUpdate does not end its record");
      is_key_update_requested_ |= content[0] == SSL_KEY_UPDATE_REQUESTED;
      receive_key_.update_secret();
      message_header_.clear();
    } else {
      size = std::min(content.size(), remaining_message_bytes_);
      remaining_message_bytes_ -= size;
      if (remaining_message_bytes_ == 0) message_header_.clear();
    }
    content = content.subspan(size);
  }
  return {};
}

// A client skips session tickets, because it never resumes a session.
Result<> RecordLayer::check_message_header() {
  const uint8_t type = message_header_[0];
  remaining_message_bytes_ = boost::endian::load_big_u24(&message_header_[1]);
  if (type == SSL3_MT_KEY_UPDATE && remaining_message_bytes_ == 1) return {};
  if (type == SSL3_MT_NEWSESSION_TICKET && role_ == TlsRole::kClient && remaining_message_bytes_ > 0) return {};
  return make_protocol_error("unexpected handshake message with type {} and {} bytes", type, remaining_message_bytes_);
}

}  // namespace strew
