#include "runtime/tls/tls_context.h"

#include <openssl/pem.h>
#include <openssl/ssl.h>

#include <vector>

#include "runtime/tls/openssl_support.h"
#include "runtime/tls/record_layer.h"

namespace strew {
namespace {

// A pre-shared key of TLS 1.3 is bound to SHA-256, so a suite with another hash would make the server ignore it.
constexpr char kTls13Ciphers[] = "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256";
// TLS 1.2 cannot replace a key, and only ChaCha20 has no limit on the data under one.
constexpr char kTls12Ciphers[] = "ECDHE+CHACHA20:ECDHE+AESGCM:ECDHE-PSK-CHACHA20-POLY1305:ECDHE-PSK-AES128-CBC-SHA256";

auto open_pem(const std::string& pem) {
  return take_ownership(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
}

// Without this callback, OpenSSL would prompt on the terminal for the passphrase of an encrypted key.
int refuse_passphrase(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*context*/) { return -1; }

Result<std::vector<std::shared_ptr<X509>>> parse_certificates(const std::string& pem, std::string_view description) {
  const auto input = open_pem(pem);
  std::vector<std::shared_ptr<X509>> certificates;
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, refuse_passphrase, nullptr)) {
    certificates.emplace_back(certificate, X509_free);
  }
  const std::string cause = take_openssl_error();
  if (!certificates.empty()) return certificates;
  return make_error(ErrorCode::kInvalidArgument, "the {} is not in PEM format: {}", description, cause);
}

void configure_protocol(SSL_CTX* context, int min_version) {
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION | SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // An idle connection then holds no record buffers, which have 33 KiB.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  STREW_CHECK(SSL_CTX_set_min_proto_version(context, min_version) == 1 && SSL_CTX_set_num_tickets(context, 0) == 1 &&
              SSL_CTX_set_ciphersuites(context, kTls13Ciphers) == 1 &&
              SSL_CTX_set_cipher_list(context, kTls12Ciphers) == 1);
}

// This callback is OpenSSL's only interface to the traffic secrets. Nothing is logged.
void capture_traffic_secret(const SSL* ssl, const char* line) {
  if (auto* secrets = static_cast<TrafficSecrets*>(SSL_get_app_data(ssl))) secrets->parse_key_log_line(line);
}

}  // namespace

TlsContext::TlsContext(int min_version) {
  versions_->current = versions_->all.emplace_back(SSL_CTX_new(TLS_method()), SSL_CTX_free).get();
  STREW_CHECK(get() != nullptr);
  configure_protocol(get(), min_version);
  SSL_CTX_set_keylog_callback(get(), capture_traffic_secret);
  // The trust store starts empty, so by default this refuses every peer that does not use the pre-shared key.
  SSL_CTX_set_verify(get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
}

void TlsContext::replace_with(const TlsContext& other) {
  versions_->current = versions_->all.emplace_back(other.versions_->all.back()).get();
}

TlsContext TlsContext::create_without_certificate() { return TlsContext(TLS1_3_VERSION); }

Result<TlsContext> TlsContext::create_server(const TlsCredentials& credentials) {
  TlsContext context(TLS1_2_VERSION);
  RETURN_IF_ERROR(configure_tls_server(*context.get(), credentials));
  ASSIGN_OR_RETURN(const auto authorities, parse_certificates(credentials.ca_pem, "CA certificate"));
  for (const std::shared_ptr<X509>& authority : authorities) {
    STREW_CHECK(X509_STORE_add_cert(SSL_CTX_get_cert_store(context.get()), authority.get()) == 1);
  }
  return context;
}

Result<TlsContext> TlsContext::create_https_server(const TlsCredentials& credentials) {
  TlsContext context(TLS1_2_VERSION);
  RETURN_IF_ERROR(configure_tls_server(*context.get(), credentials));
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_NONE, nullptr);
  return context;
}

Result<> configure_tls_server(SSL_CTX& context, const TlsCredentials& credentials) {
  configure_protocol(&context, TLS1_2_VERSION);
  // The clients' copy of a derived authority's certificate differs from this process's in its serial number.
  SSL_CTX_set_mode(&context, SSL_MODE_NO_AUTO_CHAIN);
  ASSIGN_OR_RETURN(const auto chain, parse_certificates(credentials.certificate_pem, "server certificate"));
  const auto key = take_ownership(
      PEM_read_bio_PrivateKey(open_pem(credentials.private_key_pem).get(), nullptr, refuse_passphrase, nullptr),
      EVP_PKEY_free);
  if (key == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "the private key is not in unencrypted PEM format: {}",
                      take_openssl_error());
  }
  bool is_valid = SSL_CTX_use_cert_and_key(&context, chain.front().get(), key.get(), nullptr, 1) == 1;
  for (size_t index = 1; index < chain.size() && is_valid; ++index) {
    is_valid = SSL_CTX_add1_chain_cert(&context, chain[index].get()) == 1;
  }
  if (is_valid) return {};
  return make_error(ErrorCode::kInvalidArgument, "cannot use the server certificate and its private key: {}",
                    take_openssl_error());
}

}  // namespace strew
