#include "runtime/tls/tls_socket.h"

#include <openssl/ssl.h>

#include <algorithm>

#include "runtime/tls/openssl_support.h"

namespace strew {
namespace {

constexpr size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
// A large send is encrypted in steps, which bounds its memory and lets the peer decrypt in parallel.
constexpr size_t kRecordsPerSend = 16;
// The input buffer between records while the caller's buffer is smaller. It holds a message of one block.
constexpr size_t kIdleInputBytes = 8 * kKiB;
// A peer can provoke replies, such as key updates, that wait for the next send.
constexpr size_t kMaxUnsentRecordCount = 256;
// OpenSSL treats a pre-shared key as a session. A server that verifies peers needs a context for it, and a client fails
// if it has one.
constexpr std::string_view kSessionContext = "strew";

// Cuts a chain into full records. It copies only those that span several pieces.
class RecordSplitter {
 public:
  explicit RecordSplitter(const BufferChain& data) : data_(data), remaining_bytes_(get_total_size(data)) {}

  bool has_records() const { return remaining_bytes_ > 0; }

  // The result is valid until the next call.
  Bytes take_record() {
    const size_t size = std::min(remaining_bytes_, kRecordBytes);
    remaining_bytes_ -= size;
    Bytes part = take_contiguous(size);
    if (part.size() == size) return part;
    if (scratch_.empty()) scratch_ = Buffer::allocate(size);
    for (size_t offset = 0;; part = take_contiguous(size - offset)) {
      std::ranges::copy(part, scratch_.data() + offset);
      offset += part.size();
      if (offset == size) return scratch_.span().first(size);
    }
  }

 private:
  Bytes take_contiguous(size_t max_size) {
    while (piece_.empty()) piece_ = data_[next_index_++].span();
    const Bytes part = piece_.first(std::min(max_size, piece_.size()));
    piece_ = piece_.subspan(part.size());
    return part;
  }

  const BufferChain& data_;
  size_t remaining_bytes_;
  size_t next_index_ = 0;
  Bytes piece_;
  Buffer scratch_;  // No record is larger than an earlier one.
};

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
    StreamReader& input = get_socket(bio).input_;
    *size = std::min(capacity, input.get_buffered().size());
    std::copy_n(input.get_buffered().data(), *size, reinterpret_cast<uint8_t*>(destination));
    input.consume(*size);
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
    : transport_(std::move(transport)),
      input_(*transport_),
      ssl_(SSL_new(context.get()), SSL_free),
      records_per_key_(records_per_key) {
  attach_callbacks();
}

TlsSocket::TlsSocket(std::unique_ptr<Socket> transport, const DetachedTlsSession& session)
    : transport_(std::move(transport)),
      input_(*transport_, Buffer::copy_from(to_bytes(session.unread_input))),
      ssl_(session.ssl),
      peer_name_(session.peer_name) {
  if (!session.unsent_output.empty()) output_.push_back(Buffer::copy_from(to_bytes(session.unsent_output)));
  attach_callbacks();
}

void TlsSocket::attach_callbacks() {
  static const BIO_METHOD* const method = Callbacks::create_method();
  BIO* bio = BIO_new(method);
  STREW_CHECK(ssl_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
}

DetachedTlsSession TlsSocket::detach_session() const {
  return {ssl_, std::string(to_string_view(input_.get_buffered())),
          std::string(to_string_view(flatten(output_).span())), peer_name_};
}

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
  CO_RETURN_IF_ERROR(co_await run_handshake());
  // A client may offer any identity, and then authenticate with a certificate instead.
  if (const X509* certificate = SSL_get0_peer_certificate(ssl_.get())) peer_name_ = get_common_name(certificate);
  co_return {};
}

Task<Result<>> TlsSocket::run_handshake() {
  while (true) {
    ERR_clear_error();
    const int status = SSL_do_handshake(ssl_.get());
    if (status != 1 && SSL_get_error(ssl_.get(), status) != SSL_ERROR_WANT_READ) {
      const std::unexpected<Error> failure = record_failure(ErrorCode::kUnauthenticated);
      if (!output_.empty()) (void)co_await transport_->send(std::exchange(output_, {}));  // The alert.
      co_return failure;
    }
    if (!output_.empty()) CO_RETURN_IF_ERROR(co_await transport_->send(std::exchange(output_, {})));
    if (status == 1) co_return {};
    CO_RETURN_IF_ERROR(co_await input_.fill(1));
  }
}

std::unexpected<Error> TlsSocket::record_failure(ErrorCode code) {
  failure_ = {code, "TLS failed: " + take_openssl_error()};
  return std::unexpected(*failure_);
}

Task<Result<size_t>> TlsSocket::receive(Buffer destination) {
  while (true) {
    const Result<size_t> size = decrypt_input(destination.span());
    if (!size || *size > 0) co_return size;
    const bool may_be_idle = destination.size() < kIdleInputBytes && SSL_has_pending(ssl_.get()) == 0;
    CO_RETURN_IF_ERROR(co_await (may_be_idle ? input_.fill_at_most(kIdleInputBytes) : input_.fill(1)));
  }
}

// Returns 0 if more input is needed. A failure is reported after the records that precede it.
Result<size_t> TlsSocket::decrypt_input(MutableBytes destination) {
  size_t offset = 0;
  while (offset < destination.size() && !failure_ && (!input_.get_buffered().empty() || SSL_pending(ssl_.get()) > 0)) {
    size_t size = 0;
    if (SSL_read_ex(ssl_.get(), destination.data() + offset, destination.size() - offset, &size) == 1) {
      offset += size;
    } else if (ERR_peek_error() == 0 && (SSL_get_shutdown(ssl_.get()) & SSL_RECEIVED_SHUTDOWN) != 0) {
      failure_ = {ErrorCode::kClosed, "the peer closed the connection"};
    } else if (!SSL_want_read(ssl_.get()) || !input_.get_buffered().empty()) {
      record_failure(ErrorCode::kInvalidArgument);
    }
    if (output_.size() > kMaxUnsentRecordCount) {
      failure_ = {ErrorCode::kInvalidArgument, "the peer sent too many TLS control messages"};
    }
  }
  if (offset == 0 && failure_) return std::unexpected(*failure_);
  return offset;
}

Task<Result<>> TlsSocket::send(BufferChain data) {
  is_sending_ = true;
  for (RecordSplitter splitter(data); splitter.has_records();) {
    for (size_t count = 0; count < kRecordsPerSend && splitter.has_records(); ++count) {
      CO_RETURN_IF_ERROR(encrypt_record(splitter.take_record()));
    }
    CO_RETURN_IF_ERROR(co_await transport_->send(std::exchange(output_, {})));
  }
  is_sending_ = false;
  co_return {};
}

Result<> TlsSocket::encrypt_record(Bytes plaintext) {
  if (failure_ && failure_->code != ErrorCode::kClosed) return std::unexpected(*failure_);
  if (++record_count_ > records_per_key_ && SSL_version(ssl_.get()) == TLS1_3_VERSION &&
      SSL_is_init_finished(ssl_.get()) == 1 && SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    record_count_ = 1;
  }
  size_t size = 0;
  if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &size) == 1) return {};
  return record_failure(ErrorCode::kUnavailable);
}

Task<Result<>> TlsSocket::shut_down() {
  if (is_sending_ || (failure_ && failure_->code != ErrorCode::kClosed)) co_return {};
  if (SSL_shutdown(ssl_.get()) < 0) co_return record_failure(ErrorCode::kUnavailable);
  co_return co_await transport_->send(std::exchange(output_, {}));
}

}  // namespace strew
