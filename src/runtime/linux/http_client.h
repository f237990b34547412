// A blocking HTTP client on libcurl that keeps connections open and sends each request at most once.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "runtime/tls/credentials.h"

namespace strew {

struct HttpRequest {
  std::string method = "GET";
  std::string url;
  std::vector<std::string> headers;  // Each is "Name: value".
  std::string body;
  Duration timeout = 5s;
  size_t max_response_bytes = kGiB;
};

struct HttpResponse {
  long status = 0;
  std::string body;
};

// For one thread at a time.
class HttpClient {
 public:
  // For https, it trusts only credentials.ca_pem, and presents the certificate if there is one.
  explicit HttpClient(TlsCredentials credentials = {});

  // A connection is reused only with the credentials that opened it.
  void set_credentials(const TlsCredentials& credentials) { credentials_ = credentials; }
  // Returns kUnavailable or kTimeout if no response arrives, and kNoSpace if it exceeds max_response_bytes.
  Result<HttpResponse> send(const HttpRequest& request);
  // False only if the last request certainly did not reach the server.
  bool was_sent() const { return transmission_count_ > 0; }

 private:
  TlsCredentials credentials_;
  std::unique_ptr<void, void (*)(void*)> handle_;
  int transmission_count_ = 0;
};

// Percent-encodes all but the unreserved characters of RFC 3986 and those in kept_characters.
std::string escape_url_component(std::string_view text, std::string_view kept_characters = "");

}  // namespace strew
