// An OpenSSL provider whose only algorithm is AES-128-GCM on libipsec-mb. It has the calls that TLS 1.3 makes, and not
// those of TLS 1.2.
#pragma once

namespace strew {

// Chooses the cipher of the SSL_CTX objects that are created afterwards.
void set_gcm_provider_enabled(bool is_enabled);

}  // namespace strew
