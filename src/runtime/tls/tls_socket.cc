#include "runtime/tls/tls_socket.h"

#include <openssl/ssl.h>

#include <algorithm>

#include "base/scope_exit.h"
#include "runtime/tls/openssl_support.h"

namespace strew {
namespace {

// A large send is encrypted in steps, so that the kernel copies each from the cache and the peer decrypts in parallel.
constexpr size_t kSendStepBytes = 16 * RecordLayer::kMaxContentBytes;
// The last step may have one more record, so that the headers and checksums of a payload need no step of their own.
constexpr size_t kMaxSendStepBytes = kSendStepBytes + RecordLayer::kMaxContentBytes;
// More than the headers and tags of the records of one step.
constexpr size_t kInputOverheadBytes = kKiB;
constexpr size_t kMinInputBytes = kBlockBytes + kInputOverheadBytes;
constexpr size_t kMaxInputBytes = kMaxSendStepBytes + kInputOverheadBytes;
// A record encrypts up to two more AES blocks than its content has.
constexpr size_t kKeyUsagePerRecordBytes = 32;
// A peer can provoke replies, such as key updates, that wait for the next send.
constexpr size_t kMaxUnsentRecordCount = 256;
// OpenSSL treats a pre-shared key as a session. A server that verifies peers needs a context for it, and a client fails
// if it has one.
constexpr std::string_view kSessionContext = "strew";

size_t choose_step_bytes(size_t remaining_bytes, bool is_ciphertext) {
  if (is_ciphertext) return std::min(remaining_bytes, RecordLayer::kMaxUnencryptedBytes);
  return remaining_bytes <= kMaxSendStepBytes ? remaining_bytes : kSendStepBytes;
}

std::string get_common_name(const X509* certificate) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const int index = X509_NAME_get_index_by_NID(subject, NID_commonName, -1);
  if (index < 0) return "";
  const ASN1_STRING* text = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return std::string(to_string_view({ASN1_STRING_get0_data(text), static_cast<size_t>(ASN1_STRING_length(text))}));
}

}  // namespace

struct TlsSocket::Callbacks {
  static TlsSocket& get_socket(BIO* bio) { return *static_cast<TlsSocket*>(BIO_get_data(bio)); }

  static int read_input(BIO* bio, char* destination, size_t capacity, size_t* size) {
    ByteQueue& input = get_socket(bio).input_;
    *size = std::min(capacity, input.size());
    input.consume_into({reinterpret_cast<uint8_t*>(destination), *size});
    BIO_clear_retry_flags(bio);
    if (*size == 0) BIO_set_retry_read(bio);
    return *size > 0 ? 1 : 0;
  }

  static int write_output(BIO* bio, const char* data, size_t size, size_t* written_size) {
    get_socket(bio).output_.push_back(Buffer::copy_from(to_bytes({data, size})));
    *written_size = size;
    return 1;
  }

  static long handle_control(BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
    return command == BIO_CTRL_FLUSH ? 1 : 0;
  }

  static const BIO_METHOD* create_method() {
    BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "strew");
    STREW_CHECK(method != nullptr);
    BIO_meth_set_read_ex(method, read_input);
    BIO_meth_set_write_ex(method, write_output);
    BIO_meth_set_ctrl(method, handle_control);
    return method;
  }

  // OpenSSL verifies the key of the last identity for which this returns one.
  static unsigned find_server_key(SSL* ssl, const char* identity, uint8_t* destination, unsigned capacity) {
    TlsSocket& socket = get_socket(SSL_get_rbio(ssl));
    const std::optional<Secret> key = identity == nullptr ? std::nullopt : socket.find_key_(identity);
    if (!key || capacity < key->size()) return 0;
    socket.peer_name_ = identity;
    std::ranges::copy(*key, destination);
    return key->size();
  }

  static unsigned find_client_key(SSL* ssl, const char* /*hint*/, char* identity, unsigned identity_capacity,
                                  uint8_t* destination, unsigned capacity) {
    const std::string name = get_socket(SSL_get_rbio(ssl)).peer_name_;
    if (name.size() >= identity_capacity) return 0;
    std::copy_n(name.c_str(), name.size() + 1, identity);
    return find_server_key(ssl, identity, destination, capacity);
  }
};

TlsSocket::TlsSocket(std::unique_ptr<Socket> transport, const TlsContext& context, uint64_t records_per_key)
    : transport_(std::move(transport)), ssl_(SSL_new(context.get()), SSL_free), records_per_key_(records_per_key) {
  attach_callbacks();
}

TlsSocket::TlsSocket(std::unique_ptr<Socket> transport, const DetachedTlsSession& session)
    : transport_(std::move(transport)),
      input_(session.unread_input),
      output_(session.unsent_output),
      ssl_(session.ssl),
      record_layer_(session.record_layer),
      peer_name_(session.peer_name) {
  if (ssl_) attach_callbacks();
}

void TlsSocket::attach_callbacks() {
  static const BIO_METHOD* const method = Callbacks::create_method();
  BIO* bio = BIO_new(method);
  STREW_CHECK(ssl_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
}

DetachedTlsSession TlsSocket::detach_session() const { return {ssl_, record_layer_, input_, output_, peer_name_}; }

Task<Result<>> TlsSocket::handshake_as_client(std::string identity, Secret key) {
  peer_name_ = std::move(identity);
  find_key_ = [key](std::string_view) { return key; };
  SSL_set_psk_client_callback(ssl_.get(), Callbacks::find_client_key);
  SSL_set_connect_state(ssl_.get());
  return run_handshake();
}

Task<Result<>> TlsSocket::handshake_as_server(KeyLookup find_key) {
  find_key_ = std::move(find_key);
  SSL_set_psk_server_callback(ssl_.get(), Callbacks::find_server_key);
  SSL_set_session_id_context(ssl_.get(), to_bytes(kSessionContext).data(), kSessionContext.size());
  SSL_set_accept_state(ssl_.get());
  return run_handshake();
}

Task<Result<>> TlsSocket::receive_handshake_input() {
  CO_ASSIGN_OR_RETURN(Buffer received, co_await transport_->receive_buffer(kMinInputBytes));
  input_.append(std::move(received));
  co_return {};
}

Task<Result<>> TlsSocket::run_handshake() {
  TrafficSecrets secrets;
  SSL_set_app_data(ssl_.get(), &secrets);
  const ScopeExit detach_secrets([ssl = ssl_] { SSL_set_app_data(ssl.get(), nullptr); });
  while (true) {
    ERR_clear_error();
    const int status = SSL_do_handshake(ssl_.get());
    if (status != 1 && SSL_get_error(ssl_.get(), status) != SSL_ERROR_WANT_READ) {
      const std::unexpected<Error> failure = record_failure(ErrorCode::kUnauthenticated);
      if (!output_.empty()) (void)co_await transport_->send(std::exchange(output_, {}));  // The alert.
      co_return failure;
    }
    if (!output_.empty()) CO_RETURN_IF_ERROR(co_await transport_->send(std::exchange(output_, {})));
    if (status == 1) break;
    CO_RETURN_IF_ERROR(co_await receive_handshake_input());
  }
  // A client may offer any identity, and then authenticate with a certificate instead.
  if (X509* certificate = SSL_get1_peer_certificate(ssl_.get())) {
    peer_certificate_.reset(certificate, X509_free);
    peer_name_ = get_common_name(certificate);
  }
  start_record_layer(secrets);
  co_return {};
}

// Both sequence numbers are still 0, because OpenSSL neither reads ahead nor sends session tickets.
void TlsSocket::start_record_layer(const TrafficSecrets& secrets) {
  const bool is_aes_gcm = SSL_CIPHER_get_id(SSL_get_current_cipher(ssl_.get())) == TLS1_3_CK_AES_128_GCM_SHA256;
  if (!is_aes_gcm || !secrets.client || !secrets.server || !TrafficKey::is_supported()) return;
  const TlsRole role = SSL_is_server(ssl_.get()) == 1 ? TlsRole::kServer : TlsRole::kClient;
  record_layer_ = std::make_shared<RecordLayer>(role, *secrets.client, *secrets.server, records_per_key_);
  if (allows_integrity_only_records_) record_layer_->allow_integrity_only_records();
  ssl_.reset();
}

std::unexpected<Error> TlsSocket::record_failure(ErrorCode code) {
  failure_ = {code, "TLS failed: " + take_openssl_error()};
  return std::unexpected(*failure_);
}

void TlsSocket::record_key_usage(uint64_t& usage_bytes, size_t size) {
  usage_bytes += size + kKeyUsagePerRecordBytes;
  const uint64_t max_bytes = 2 * records_per_key_ * RecordLayer::kMaxContentBytes;
  if (usage_bytes < max_bytes || SSL_version(ssl_.get()) == TLS1_3_VERSION ||
      SSL_CIPHER_get_cipher_nid(SSL_get_current_cipher(ssl_.get())) == NID_chacha20_poly1305) {
    return;
  }
  failure_ = {
      ErrorCode::kUnavailable,
      fmt::format("the AES key of a TLS 1.2 connection has reached its limit of {} bytes: use TLS 1.3 or ChaCha20",
                  max_bytes)};
}

// A failure is reported after the records that precede it.
Task<Result<size_t>> TlsSocket::receive(Buffer destination) {
  while (true) {
    if (const size_t size = decrypt_input(destination.span()); size > 0) co_return size;
    if (record_layer_) {
      if (const std::optional<size_t> size = record_layer_->take_integrity_prefix(input_)) {
        co_return co_await receive_unencrypted(*size, std::move(destination));
      }
      if (!failure_) failure_ = record_layer_->get_failure();
    }
    if (failure_) co_return std::unexpected(*failure_);
    const size_t max_bytes = choose_input_bytes(destination.size());
    CO_ASSIGN_OR_RETURN(Buffer received, co_await transport_->receive_buffer(max_bytes));
    has_backlog_ = received.size() == max_bytes;
    expects_unencrypted_ = false;
    input_.append(std::move(received));
  }
}

// The transport writes the content straight into destination, if it fits. Each part is hashed while it is in the cache.
Task<Result<size_t>> TlsSocket::receive_unencrypted(size_t size, Buffer destination) {
  const Buffer content = size <= destination.size() ? destination.slice(0, size) : Buffer::allocate(size);
  size_t offset = std::min(size, input_.size());
  input_.consume_into(content.span().first(offset));
  record_layer_->add_content(content.span().first(offset));
  while (offset < size) {
    const Result<size_t> received = co_await transport_->receive(content.slice(offset, size - offset));
    if (has_error(received, ErrorCode::kTimeout)) continue;  // interrupt_receive is only a hint.
    if (!received) co_return std::unexpected(failure_.emplace(received.error()));
    record_layer_->add_content(content.span().subspan(offset, *received));
    offset += *received;
  }
  if (!record_layer_->verify_content(content.span())) {
    co_return std::unexpected(failure_.emplace(*record_layer_->get_failure()));
  }
  expects_unencrypted_ = true;
  if (size <= destination.size()) co_return size;
  record_layer_->set_unread_plaintext(content);
  co_return decrypt_input(destination.span());
}

// A receive that may wait for long holds little more memory than its caller does. The part of an integrity-only record
// that arrives with its prefix is copied.
size_t TlsSocket::choose_input_bytes(size_t destination_bytes) const {
  if (expects_unencrypted_) return kInputOverheadBytes;
  if (input_.empty()) return std::clamp(destination_bytes + kInputOverheadBytes, kMinInputBytes, kMaxInputBytes);
  return has_backlog_ ? kMaxInputBytes : std::min(destination_bytes + RecordLayer::kMaxRecordBytes, kMaxInputBytes);
}

size_t TlsSocket::decrypt_input(MutableBytes destination) {
  if (!record_layer_) return decrypt_with_openssl(destination);
  const size_t size = record_layer_->decrypt(input_, destination);
  if (!failure_) failure_ = record_layer_->get_failure();
  return size;
}

size_t TlsSocket::decrypt_with_openssl(MutableBytes destination) {
  size_t offset = 0;
  while (offset < destination.size() && !failure_ && (!input_.empty() || SSL_pending(ssl_.get()) > 0)) {
    size_t size = 0;
    if (SSL_read_ex(ssl_.get(), destination.data() + offset, destination.size() - offset, &size) == 1) {
      offset += size;
      record_key_usage(decrypted_bytes_, size);
    } else if (ERR_peek_error() == 0 && (SSL_get_shutdown(ssl_.get()) & SSL_RECEIVED_SHUTDOWN) != 0) {
      failure_ = {ErrorCode::kClosed, "the peer closed the connection"};
    } else if (!SSL_want_read(ssl_.get()) || !input_.empty()) {
      record_failure(ErrorCode::kInvalidArgument);
    }
    if (output_.size() > kMaxUnsentRecordCount) {
      failure_ = {ErrorCode::kInvalidArgument, "the peer sent too many TLS control messages"};
    }
  }
  return offset;
}

Task<Result<>> TlsSocket::send_with_ciphertext(BufferChain data, CiphertextRanges ranges) {
  if (!record_layer_ || !record_layer_->allows_integrity_only_records()) ranges.clear();
  is_sending_ = true;
  ByteQueue input(std::move(data));
  const size_t total_bytes = input.size();
  auto* range = ranges.begin();
  for (size_t offset = 0, sent_bytes = 0; offset < total_bytes;) {
    if (failure_ && failure_->code != ErrorCode::kClosed) co_return std::unexpected(*failure_);
    const bool is_ciphertext = range != ranges.end() && offset >= range->offset;
    const size_t end = range == ranges.end() ? total_bytes : range->offset + (is_ciphertext ? range->size_bytes : 0);
    const size_t size = choose_step_bytes(end - offset, is_ciphertext);
    CO_RETURN_IF_ERROR(append_records(input, size, is_ciphertext));
    offset += size;
    if (is_ciphertext && offset == end) ++range;
    if (offset - sent_bytes < kSendStepBytes && offset < total_bytes) continue;
    CO_RETURN_IF_ERROR(co_await transport_->send(std::exchange(output_, {})));
    sent_bytes = offset;
  }
  is_sending_ = false;
  co_return {};
}

Result<> TlsSocket::append_records(ByteQueue& input, size_t size, bool is_ciphertext) {
  if (!record_layer_) return encrypt_with_openssl(input, size);
  if (is_ciphertext) {
    BufferChain content = input.take_pieces(size);
    output_.push_back(record_layer_->authenticate(content));
    std::ranges::move(content, std::back_inserter(output_));
  } else {
    output_.push_back(record_layer_->encrypt(input, size));
  }
  return {};
}

Result<> TlsSocket::encrypt_with_openssl(ByteQueue& plaintext, size_t size) {
  for (size_t offset = 0; offset < size; offset += RecordLayer::kMaxContentBytes) {
    if (++record_count_ > records_per_key_ && SSL_version(ssl_.get()) == TLS1_3_VERSION &&
        SSL_is_init_finished(ssl_.get()) == 1 && SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
      record_count_ = 1;
    }
    const Buffer content = plaintext.take_prefix(std::min(RecordLayer::kMaxContentBytes, size - offset));
    if (size_t written_size = 0; SSL_write_ex(ssl_.get(), content.data(), content.size(), &written_size) != 1) {
      return record_failure(ErrorCode::kUnavailable);
    }
    record_key_usage(encrypted_bytes_, content.size());
  }
  return {};
}

Task<Result<>> TlsSocket::shut_down() {
  if (is_sending_ || (failure_ && failure_->code != ErrorCode::kClosed)) co_return {};
  if (record_layer_) {
    output_.push_back(record_layer_->encrypt_close_notify());
  } else if (SSL_shutdown(ssl_.get()) < 0) {
    co_return record_failure(ErrorCode::kUnavailable);
  }
  co_return co_await transport_->send(std::exchange(output_, {}));
}

}  // namespace strew
