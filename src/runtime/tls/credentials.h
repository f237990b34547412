// Secrets and certificates as values. None of them may be written to a log or an error message.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace strew {

using Secret = std::array<uint8_t, 32>;

// Returns HMAC-SHA256 of context, which reveals neither parent nor the secret of another context.
Secret derive_secret(const Secret& parent, std::string_view context);

// One end's identity, and the authorities that it trusts.
struct TlsCredentials {
  std::string ca_pem;
  std::string certificate_pem;  // The leaf certificate, then any intermediates. Empty for an anonymous client.
  std::string private_key_pem;
};

}  // namespace strew
