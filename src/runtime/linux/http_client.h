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
  explicit HttpClient(TlsCredentials credentials = {}) : HttpClient(std::vector{std::move(credentials)}) {}
  // It uses the alternative whose ca_pem verifies the server. There is at least one.
  explicit HttpClient(std::vector<TlsCredentials> alternatives);

  // A connection is reused only with the credentials that opened it.
  void set_credentials(const std::vector<TlsCredentials>& alternatives) { alternatives_ = alternatives; }
  // Returns kUnavailable or kTimeout if no response arrives, and kNoSpace if it exceeds max_response_bytes.
  Result<HttpResponse> send(const HttpRequest& request);
  // False only if the last request certainly did not reach the server.
  bool was_sent() const { return transmission_count_ > 0; }

 private:
  Result<HttpResponse> send_with(const HttpRequest& request, TlsCredentials& credentials);

  std::vector<TlsCredentials> alternatives_;
  size_t alternative_index_ = 0;       // Modulo the size of alternatives_.
  bool is_server_unverified_ = false;  // In the last attempt.
  std::unique_ptr<void, void (*)(void*)> handle_;
  int transmission_count_ = 0;
};

// Percent-encodes all but the unreserved characters of RFC 3986 and those in kept_characters.
std::string escape_url_component(std::string_view text, std::string_view kept_characters = "");

}  // namespace strew
