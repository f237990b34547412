// Ownership of OpenSSL's objects, and its error queue.
#pragma once

#include <openssl/err.h>

#include <memory>
#include <string>

namespace strew {

template <typename T, typename Free>
auto take_ownership(T* object, Free* free_object) {
  return std::unique_ptr<T, Free*>(object, free_object);
}

// Returns the reason of this thread's oldest OpenSSL error, and clears the queue.
inline std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown error";
}

}  // namespace strew
