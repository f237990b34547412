#include "runtime/tls/credentials.h"

#include <openssl/hmac.h>

#include "base/buffer.h"

namespace strew {

Secret derive_secret(const Secret& parent, std::string_view context) {
  Secret secret{};
  STREW_CHECK(HMAC(EVP_sha256(), parent.data(), parent.size(), to_bytes(context).data(), context.size(), secret.data(),
                   nullptr) != nullptr);
  return secret;
}

}  // namespace strew
