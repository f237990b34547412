#include "runtime/linux/http_client.h"

#include <absl/strings/ascii.h>
#include <curl/curl.h>

#include <array>

#include "base/scope_exit.h"

namespace strew {
namespace {

constexpr Duration kConnectTimeout = 1s;

struct ResponseSink {
  std::string& body;
  size_t max_bytes;
};

size_t append_to_body(char* data, size_t /*item_size*/, size_t size, void* context) {
  const ResponseSink& sink = *static_cast<ResponseSink*>(context);
  if (sink.body.size() + size > sink.max_bytes) return 0;
  sink.body.append(data, size);
  return size;
}

// libcurl repeats a request by itself when a reused connection closes without a response. This aborts the repetition.
int count_transmission(void* context, char* /*remote_host*/, char* /*local_host*/, int /*remote_port*/,
                       int /*local_port*/) {
  return ++*static_cast<int*>(context) == 1 ? CURL_PREREQFUNC_OK : CURL_PREREQFUNC_ABORT;
}

void set_pem_option(CURL* handle, CURLoption option, std::string& pem) {
  curl_blob blob{.data = pem.data(), .len = pem.size(), .flags = CURL_BLOB_NOCOPY};
  if (!pem.empty()) curl_easy_setopt(handle, option, &blob);
}

void set_tls_options(CURL* handle, TlsCredentials& credentials) {
  curl_easy_setopt(handle, CURLOPT_SSLVERSION, CURL_SSLVERSION_TLSv1_2);
  curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  curl_easy_setopt(handle, CURLOPT_CAINFO, nullptr);
  curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
  set_pem_option(handle, CURLOPT_CAINFO_BLOB, credentials.ca_pem);
  set_pem_option(handle, CURLOPT_SSLCERT_BLOB, credentials.certificate_pem);
  set_pem_option(handle, CURLOPT_SSLKEY_BLOB, credentials.private_key_pem);
}

}  // namespace

HttpClient::HttpClient(std::vector<TlsCredentials> alternatives)
    : alternatives_(std::move(alternatives)), handle_(nullptr, curl_easy_cleanup) {
  static const CURLcode initialization_result = curl_global_init(CURL_GLOBAL_DEFAULT);
  STREW_CHECK(initialization_result == CURLE_OK);
  handle_.reset(curl_easy_init());
  STREW_CHECK(handle_ != nullptr);
}

Result<HttpResponse> HttpClient::send(const HttpRequest& request) {
  STREW_CHECK(!alternatives_.empty());
  for (size_t attempt_count = 1;; ++attempt_count, ++alternative_index_) {
    Result<HttpResponse> response = send_with(request, alternatives_[alternative_index_ % alternatives_.size()]);
    if (!is_server_unverified_ || was_sent() || attempt_count == alternatives_.size()) return response;
  }
}

Result<HttpResponse> HttpClient::send_with(const HttpRequest& request, TlsCredentials& credentials) {
  curl_slist* headers = curl_slist_append(nullptr, "Expect:");
  for (const std::string& header : request.headers) headers = curl_slist_append(headers, header.c_str());
  CURL* handle = handle_.get();
  std::array<char, CURL_ERROR_SIZE> error_detail{};
  const ScopeExit reset_options([&] {
    curl_easy_reset(handle);
    curl_slist_free_all(headers);
  });

  HttpResponse response;
  ResponseSink sink{response.body, request.max_response_bytes};
  transmission_count_ = 0;
  curl_easy_setopt(handle, CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(handle, CURLOPT_PATH_AS_IS, 1L);
  curl_easy_setopt(handle, CURLOPT_PROXY, "");
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT_MS, kConnectTimeout / 1ms);
  curl_easy_setopt(handle, CURLOPT_TIMEOUT_MS, std::max(request.timeout / 1ms, 1L));
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_to_body);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &sink);
  curl_easy_setopt(handle, CURLOPT_PREREQFUNCTION, count_transmission);
  curl_easy_setopt(handle, CURLOPT_PREREQDATA, &transmission_count_);
  if (request.url.starts_with("https:")) {
    set_tls_options(handle, credentials);
    curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, error_detail.data());
  }
  if (request.method != "GET") {
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.data());
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
  }

  const CURLcode code = curl_easy_perform(handle);
  is_server_unverified_ = code == CURLE_PEER_FAILED_VERIFICATION;
  if (code == CURLE_WRITE_ERROR) {
    return make_error(ErrorCode::kNoSpace, "{}: the response exceeds {} bytes", request.url,
                      request.max_response_bytes);
  }
  if (code != CURLE_OK) {
    const char* cause = error_detail.front() != '\0' ? error_detail.data() : curl_easy_strerror(code);
    return make_error(code == CURLE_OPERATION_TIMEDOUT ? ErrorCode::kTimeout : ErrorCode::kUnavailable, "{}: {}",
                      request.url, transmission_count_ > 1 ? "Connection closed" : cause);
  }
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.status);
  return response;
}

std::string escape_url_component(std::string_view text, std::string_view kept_characters) {
  std::string escaped;
  for (const char character : text) {
    if (absl::ascii_isalnum(character) || std::string_view("-._~").contains(character) ||
        kept_characters.contains(character)) {
      escaped += character;
    } else {
      escaped += fmt::format("%{:02X}", static_cast<uint8_t>(character));
    }
  }
  return escaped;
}

}  // namespace strew
