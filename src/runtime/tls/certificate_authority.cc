#include "runtime/tls/certificate_authority.h"

#include <openssl/core_names.h>
#include <openssl/ec.h>
#include <openssl/param_build.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "base/buffer.h"
#include "runtime/tls/openssl_support.h"

namespace strew {
namespace {

constexpr char kCurveName[] = "prime256v1";
constexpr size_t kPublicKeyBytes = 65;
constexpr int kSerialBits = 127;
// A fixed start tolerates clock skew. RFC 5280 defines this end as "no expiration".
constexpr char kNotBefore[] = "20200101000000Z";
constexpr char kNotAfter[] = "99991231235959Z";

std::shared_ptr<EVP_PKEY> derive_private_key(const Secret& secret) {
  const auto group = take_ownership(EC_GROUP_new_by_curve_name(NID_X9_62_prime256v1), EC_GROUP_free);
  const auto scalar = take_ownership(BN_bin2bn(secret.data(), secret.size(), nullptr), BN_clear_free);
  const auto scratch = take_ownership(BN_CTX_new(), BN_CTX_free);
  const auto point = take_ownership(EC_POINT_new(group.get()), EC_POINT_free);
  std::array<uint8_t, kPublicKeyBytes> public_key{};
  STREW_CHECK(BN_nnmod(scalar.get(), scalar.get(), EC_GROUP_get0_order(group.get()), scratch.get()) == 1 &&
              EC_POINT_mul(group.get(), point.get(), scalar.get(), nullptr, nullptr, scratch.get()) == 1 &&
              EC_POINT_point2oct(group.get(), point.get(), POINT_CONVERSION_UNCOMPRESSED, public_key.data(),
                                 public_key.size(), scratch.get()) == public_key.size());

  const auto builder = take_ownership(OSSL_PARAM_BLD_new(), OSSL_PARAM_BLD_free);
  OSSL_PARAM_BLD_push_utf8_string(builder.get(), OSSL_PKEY_PARAM_GROUP_NAME, kCurveName, 0);
  OSSL_PARAM_BLD_push_BN(builder.get(), OSSL_PKEY_PARAM_PRIV_KEY, scalar.get());
  OSSL_PARAM_BLD_push_octet_string(builder.get(), OSSL_PKEY_PARAM_PUB_KEY, public_key.data(), public_key.size());
  const auto parameters = take_ownership(OSSL_PARAM_BLD_to_param(builder.get()), OSSL_PARAM_free);
  const auto context = take_ownership(EVP_PKEY_CTX_new_from_name(nullptr, "EC", nullptr), EVP_PKEY_CTX_free);
  EVP_PKEY* key = nullptr;
  STREW_CHECK(EVP_PKEY_fromdata_init(context.get()) == 1 &&
              EVP_PKEY_fromdata(context.get(), &key, EVP_PKEY_KEYPAIR, parameters.get()) == 1);
  return {key, EVP_PKEY_free};
}

Result<std::shared_ptr<X509>> create_certificate(const std::string& common_name, EVP_PKEY* key) {
  std::shared_ptr<X509> certificate(X509_new(), X509_free);
  const auto serial = take_ownership(BN_new(), BN_free);
  if (X509_set_version(certificate.get(), X509_VERSION_3) != 1 ||
      BN_rand(serial.get(), kSerialBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) != 1 ||
      BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate.get())) == nullptr ||
      ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate.get()), kNotBefore) != 1 ||
      ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate.get()), kNotAfter) != 1 ||
      X509_set_pubkey(certificate.get(), key) != 1 ||
      X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate.get()), NID_commonName, MBSTRING_UTF8,
                                 to_bytes(common_name).data(), static_cast<int>(common_name.size()), -1, 0) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "cannot create a certificate with common name {:?}: {}", common_name,
                      take_openssl_error());
  }
  return certificate;
}

// value is in the syntax of x509v3_config(5), and is never user input.
void add_extension(X509* certificate, X509* issuer, int extension_id, const char* value) {
  X509V3_CTX context;
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  const auto extension =
      take_ownership(X509V3_EXT_nconf_nid(nullptr, &context, extension_id, value), X509_EXTENSION_free);
  STREW_CHECK(extension != nullptr && X509_add_ext(certificate, extension.get(), -1) == 1);
}

Result<> add_hosts(X509* certificate, const std::vector<std::string>& hosts) {
  const auto names = take_ownership(GENERAL_NAMES_new(), GENERAL_NAMES_free);
  for (const std::string& host : hosts) {
    const bool is_address = take_ownership(a2i_IPADDRESS(host.c_str()), ASN1_OCTET_STRING_free) != nullptr;
    GENERAL_NAME* name = a2i_GENERAL_NAME(nullptr, nullptr, nullptr, is_address ? GEN_IPADD : GEN_DNS, host.c_str(), 0);
    if (name == nullptr) {
      return make_error(ErrorCode::kInvalidArgument, "host {:?} is not valid in a certificate: {}", host,
                        take_openssl_error());
    }
    sk_GENERAL_NAME_push(names.get(), name);
  }
  STREW_CHECK(X509_add1_ext_i2d(certificate, NID_subject_alt_name, names.get(), 0, X509V3_ADD_DEFAULT) == 1);
  return {};
}

void sign_certificate(X509* certificate, X509* issuer, EVP_PKEY* issuer_key) {
  STREW_CHECK(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1);
  add_extension(certificate, issuer, NID_subject_key_identifier, "hash");
  if (certificate != issuer) add_extension(certificate, issuer, NID_authority_key_identifier, "keyid");
  STREW_CHECK(X509_sign(certificate, issuer_key, EVP_sha256()) > 0);
}

template <typename Write>
std::string encode_pem(Write write) {
  const auto output = take_ownership(BIO_new(BIO_s_mem()), BIO_free);
  STREW_CHECK(write(output.get()) == 1);
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &text);
  return {text, size};
}

std::string encode_certificate(const X509* certificate) {
  return encode_pem([&](BIO* output) { return PEM_write_bio_X509(output, certificate); });
}

std::string encode_private_key(const EVP_PKEY* key) {
  return encode_pem(
      [&](BIO* output) { return PEM_write_bio_PrivateKey(output, key, nullptr, nullptr, 0, nullptr, nullptr); });
}

}  // namespace

CertificateAuthority::CertificateAuthority(const Secret& secret, const std::string& name)
    : key_(derive_private_key(derive_secret(secret, "strew certificate authority v1:" + name))),
      certificate_(create_certificate(name, key_.get()).value()) {
  X509* certificate = certificate_.get();
  add_extension(certificate, certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  add_extension(certificate, certificate, NID_key_usage, "critical,keyCertSign");
  sign_certificate(certificate, certificate, key_.get());
}

std::string CertificateAuthority::get_certificate_pem() const { return encode_certificate(certificate_.get()); }

bool CertificateAuthority::has_signed(X509& certificate) const { return X509_verify(&certificate, key_.get()) == 1; }

Result<TlsCredentials> CertificateAuthority::issue_credentials(const CertificateRequest& request) const {
  STREW_CHECK(request.is_client || !request.hosts.empty());
  const auto key = take_ownership(EVP_EC_gen(kCurveName), EVP_PKEY_free);
  ASSIGN_OR_RETURN(const std::shared_ptr<X509> certificate, create_certificate(request.common_name, key.get()));
  const char* server_usage = request.is_client ? "serverAuth,clientAuth" : "serverAuth";
  add_extension(certificate.get(), certificate_.get(), NID_basic_constraints, "critical,CA:FALSE");
  // Not critical: QEMU 7.2 refuses a critical key usage without keyEncipherment, which is invalid for an EC key.
  add_extension(certificate.get(), certificate_.get(), NID_key_usage, "digitalSignature");
  add_extension(certificate.get(), certificate_.get(), NID_ext_key_usage,
                request.hosts.empty() ? "clientAuth" : server_usage);
  if (!request.hosts.empty()) RETURN_IF_ERROR(add_hosts(certificate.get(), request.hosts));
  sign_certificate(certificate.get(), certificate_.get(), key_.get());
  return TlsCredentials{get_certificate_pem(), encode_certificate(certificate.get()), encode_private_key(key.get())};
}

}  // namespace strew
