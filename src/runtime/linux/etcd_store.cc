#include "runtime/linux/etcd_store.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <atomic>
#include <nlohmann/json.hpp>

#include "base/scope_exit.h"
#include "runtime/linux/http_client.h"

namespace strew {
namespace {

using Json = nlohmann::json;

constexpr long kHttpOk = 200;
constexpr long kHttpBadRequest = 400;
constexpr size_t kMaxQuotedErrorBytes = 200;
// An estimate of what etcd stores for a change besides its key and value.
constexpr uint64_t kChangeOverheadBytes = 256;
// The answer of a member without quorum, which it gives before it proposes anything.
constexpr std::string_view kNoLeaderMessage = "etcdserver: no leader";

enum class Repetition : uint8_t { kSafe, kUnsafe };

// The gateway omits fields that have their default value.
const Json& get_field(const Json& object, const char* name) {
  static const Json absent_field;
  const auto field = object.find(name);
  return field == object.end() ? absent_field : *field;
}

Result<int64_t> parse_revision(const Json& field) {
  int64_t revision = 0;
  if (field.is_string() && absl::SimpleAtoi(field.get_ref<const std::string&>(), &revision)) return revision;
  return make_error(ErrorCode::kUnavailable, "a response of etcd has no valid revision");
}

Result<int64_t> parse_header_revision(const Json& response) {
  return parse_revision(get_field(get_field(response, "header"), "revision"));
}

Result<std::string> decode_bytes(const Json& field) {
  std::string bytes;
  if (field.is_null() || (field.is_string() && absl::Base64Unescape(field.get_ref<const std::string&>(), &bytes))) {
    return bytes;
  }
  return make_error(ErrorCode::kUnavailable, "a response of etcd has invalid base64");
}

Result<MetadataEntry> parse_entry(const Json& item) {
  MetadataEntry entry;
  ASSIGN_OR_RETURN(entry.key, decode_bytes(get_field(item, "key")));
  ASSIGN_OR_RETURN(entry.value, decode_bytes(get_field(item, "value")));
  ASSIGN_OR_RETURN(entry.revision, parse_revision(get_field(item, "mod_revision")));
  return entry;
}

// Returns the smallest key above all keys with the prefix. For etcd, one zero byte means that there is no upper bound.
std::string get_prefix_end(std::string prefix) {
  while (!prefix.empty() && prefix.back() == '\xff') prefix.pop_back();
  if (prefix.empty()) return {'\0'};
  prefix.back() = static_cast<char>(static_cast<uint8_t>(prefix.back()) + 1);
  return prefix;
}

Json encode_transaction(const MetadataTransaction& transaction) {
  Json request = {{"compare", Json::array()}, {"success", Json::array()}};
  for (const auto& [key, revision] : transaction.preconditions) {
    request["compare"].push_back({{"key", absl::Base64Escape(key)},
                                  {"target", "MOD"},
                                  {"result", "EQUAL"},
                                  {"mod_revision", std::to_string(revision)}});
  }
  for (const auto& [key, value] : transaction.changes) {
    Json operation = {{"key", absl::Base64Escape(key)}};
    if (value) operation["value"] = absl::Base64Escape(*value);
    request["success"].push_back({{value ? "request_put" : "request_delete_range", std::move(operation)}});
  }
  return request;
}

}  // namespace

// Blocking and thread-safe.
class EtcdStore::Client {
 public:
  explicit Client(EtcdSettings settings) : settings_(std::move(settings)) {}

  Result<std::vector<MetadataEntry>> list(const std::string& prefix) {
    Json request = {{"key", absl::Base64Escape(prefix.empty() ? std::string(1, '\0') : prefix)},
                    {"range_end", absl::Base64Escape(get_prefix_end(prefix))}};
    std::vector<MetadataEntry> entries;
    for (size_t entry_count = settings_.first_page_entry_count;;) {
      request["limit"] = entry_count;
      const bool is_first_page = entries.empty();
      const Duration timeout = is_first_page ? settings_.request_timeout : settings_.page_timeout;
      Result<Json> response = call("/v3/kv/range", request, Repetition::kSafe, timeout);
      if (has_error(response, ErrorCode::kNoSpace) && entry_count > 1) {
        entry_count = std::min(entry_count / 2, settings_.first_page_entry_count);
        continue;
      }
      ASSIGN_OR_RETURN(const Json page, std::move(response));
      ASSIGN_OR_RETURN(const int64_t revision, parse_header_revision(page));
      const Json& items = get_field(page, "kvs");
      size_t max_entry_bytes = 1;
      for (const Json& item : items) {
        ASSIGN_OR_RETURN(entries.emplace_back(), parse_entry(item));
        max_entry_bytes = std::max(max_entry_bytes, entries.back().key.size() + entries.back().value.size());
      }
      if (items.empty() || get_field(page, "more") != true) return entries;
      if (is_first_page) request["revision"] = std::to_string(revision);
      request["key"] = absl::Base64Escape(entries.back().key + '\0');
      entry_count = std::clamp<size_t>(settings_.page_bytes / max_entry_bytes, 1,
                                       std::min(4 * entry_count, settings_.page_entry_count));
    }
  }

  Result<int64_t> commit(const MetadataTransaction& transaction) {
    ASSIGN_OR_RETURN(const Json response, call("/v3/kv/txn", encode_transaction(transaction), Repetition::kUnsafe,
                                               settings_.request_timeout));
    ASSIGN_OR_RETURN(const int64_t revision, parse_header_revision(response));
    if (get_field(response, "succeeded") != true) {
      return make_error(ErrorCode::kConflict, "a precondition of the etcd transaction does not hold");
    }
    return revision;
  }

  Result<> compact(int64_t revision) {
    RETURN_IF_ERROR(call("/v3/kv/compaction", {{"revision", std::to_string(revision)}}, Repetition::kUnsafe,
                         settings_.request_timeout));
    return {};
  }

 private:
  // Tries each endpoint at most once, starting with the last one that answered.
  Result<Json> call(std::string_view path, const Json& body, Repetition repetition, Duration timeout) {
    // "Accept:" removes libcurl's default. With that header, etcd logs a warning for each request over TLS.
    HttpRequest request{.method = "POST",
                        .headers = {"Content-Type: application/json", "Grpc-Metadata-Hasleader: true", "Accept:"},
                        .body = body.dump(),
                        .timeout = timeout,
                        .max_response_bytes = settings_.max_response_bytes};
    std::unique_ptr<HttpClient> http = acquire_http_client();
    const ScopeExit release([&] { release_http_client(std::move(http)); });
    std::string causes;
    const size_t first_index = endpoint_index_;
    for (size_t attempt = 0; attempt < settings_.endpoints.size(); ++attempt) {
      const size_t index = (first_index + attempt) % settings_.endpoints.size();
      request.url = settings_.endpoints[index] + std::string(path);
      const Result<HttpResponse> response = http->send(request);
      if (response && response->status == kHttpOk) return Json::parse(response->body, nullptr, false);
      if (has_error(response, ErrorCode::kNoSpace)) return std::unexpected(response.error());
      const std::string cause = response ? fmt::format("{}: status {}: {}", request.url, response->status,
                                                       response->body.substr(0, kMaxQuotedErrorBytes))
                                         : response.error().message;
      causes += "; " + cause;
      if (response && response->status == kHttpBadRequest) {
        // A list is refused when its revision was compacted between two pages, and may be repeated.
        return make_error(repetition == Repetition::kSafe ? ErrorCode::kUnavailable : ErrorCode::kInvalidArgument,
                          "etcd refused the request: {}", cause);
      }
      endpoint_index_ = (index + 1) % settings_.endpoints.size();
      const bool is_outcome_unknown = response ? !response->body.contains(kNoLeaderMessage) : http->was_sent();
      if (is_outcome_unknown && repetition == Repetition::kUnsafe) {
        return make_error(response ? ErrorCode::kUnavailable : response.error().code,
                          "the outcome of the etcd request is unknown{}", causes);
      }
    }
    return make_error(ErrorCode::kUnavailable, "no etcd endpoint is available{}", causes);
  }

  std::unique_ptr<HttpClient> acquire_http_client() {
    const std::scoped_lock lock(mutex_);
    if (idle_clients_.empty()) return std::make_unique<HttpClient>(settings_.tls_credentials);
    std::unique_ptr<HttpClient> http = std::move(idle_clients_.back());
    idle_clients_.pop_back();
    return http;
  }

  void release_http_client(std::unique_ptr<HttpClient> http) {
    const std::scoped_lock lock(mutex_);
    idle_clients_.push_back(std::move(http));
  }

  const EtcdSettings settings_;
  std::atomic<size_t> endpoint_index_ = 0;
  std::mutex mutex_;
  std::vector<std::unique_ptr<HttpClient>> idle_clients_;
};

EtcdStore::EtcdStore(LinuxRuntime& runtime, EtcdSettings settings)
    : runtime_(runtime),
      compaction_interval_bytes_(settings.compaction_interval_bytes),
      client_(std::make_shared<Client>(settings)),
      scope_(runtime) {
  for (const std::string& endpoint : std::exchange(settings.endpoints, {})) {
    settings.endpoints = {endpoint};
    member_clients_[endpoint] = std::make_shared<Client>(settings);
  }
}

Task<std::vector<ProbeResult>> EtcdStore::probe_members() {
  std::vector<ProbeResult> probes;
  for (const auto& [endpoint, member_client] : member_clients_) {
    auto read = [client = member_client] { return client->list("strew/absent"); };
    const auto entries = co_await run_on_thread(runtime_.get_mailbox(), std::move(read));
    probes.push_back({endpoint, entries ? Result<>() : std::unexpected(entries.error())});
  }
  co_return probes;
}

Task<Result<std::vector<MetadataEntry>>> EtcdStore::list(std::string prefix) {
  const Semaphore::Permit permit = co_await thread_slots_.acquire();
  co_return co_await run_on_thread(runtime_.get_mailbox(), [client = client_, prefix] { return client->list(prefix); });
}

Task<Result<int64_t>> EtcdStore::commit(MetadataTransaction transaction) {
  for (const auto& [key, value] : transaction.changes) {
    interval_bytes_ += kChangeOverheadBytes + key.size() + (value ? value->size() : 0);
  }
  const Semaphore::Permit permit = co_await thread_slots_.acquire();
  auto send = [client = client_, transaction = std::move(transaction)] { return client->commit(transaction); };
  CO_ASSIGN_OR_RETURN(const int64_t revision, co_await run_on_thread(runtime_.get_mailbox(), std::move(send)));
  if (interval_start_revision_ == 0) {
    interval_start_revision_ = revision;
  } else if (interval_bytes_ >= compaction_interval_bytes_ && scope_.get_task_count() == 0) {
    interval_bytes_ = 0;
    scope_.spawn(compact(std::exchange(interval_start_revision_, revision)));
  }
  co_return revision;
}

Task<> EtcdStore::compact(int64_t revision) {
  const Result<> result = co_await run_on_thread(runtime_.get_mailbox(),
                                                 [client = client_, revision] { return client->compact(revision); });
  runtime_.count_event(result ? "etcd.compacted" : "etcd.compaction_failed");
  if (!result)
    runtime_.get_logger().warn("etcd_compaction_failed revision={} error={}", revision, result.error().message);
}

}  // namespace strew
