#include "runtime/linux/etcd_store.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <atomic>
#include <future>
#include <nlohmann/json.hpp>

#include "base/scope_exit.h"
#include "runtime/linux/http_client.h"

namespace strew {
namespace {

using Json = nlohmann::json;

constexpr long kHttpOk = 200;
constexpr long kHttpBadRequest = 400;
constexpr size_t kMaxQuotedErrorBytes = 200;
constexpr std::string_view kRangePath = "/v3/kv/range";
constexpr size_t kKeysPerPage = 16'384;
constexpr size_t kMaxListThreadCount = 8;
constexpr size_t kMinPartKeyCount = 64;
// etcd limits the sum of the operation counts of a transaction and of any one that is nested in it.
constexpr size_t kOperationsPerNestedTransaction = MetadataTransaction::kMaxOperationCount / 2;
static_assert(EtcdStore::kMaxChangeCount <= kOperationsPerNestedTransaction * kOperationsPerNestedTransaction);
// An estimate of what etcd stores for a change besides its key and value.
constexpr uint64_t kChangeOverheadBytes = 256;
constexpr uint64_t kFirstCompactionDivisor = 64;
// The answer of a member without quorum, which it gives before it proposes anything.
constexpr std::string_view kNoLeaderMessage = "etcdserver: no leader";
constexpr std::string_view kFutureRevisionMessage = "required revision is a future revision";
constexpr char kComparedPrefix[] = "strew/state/";
// The pause between two comparisons of equal members, as a multiple of the fastest member's part of one.
constexpr int kComparisonPauseFactor = 50;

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

Result<> append_entries(const Json& range_response, std::vector<MetadataEntry>& entries) {
  for (const Json& item : get_field(range_response, "kvs")) {
    ASSIGN_OR_RETURN(entries.emplace_back(), parse_entry(item));
  }
  return {};
}

// Returns the smallest key above all keys with the prefix. For etcd, one zero byte means that there is no upper bound.
std::string get_prefix_end(std::string prefix) {
  while (!prefix.empty() && prefix.back() == '\xff') prefix.pop_back();
  if (prefix.empty()) return {'\0'};
  prefix.back() = static_cast<char>(static_cast<uint8_t>(prefix.back()) + 1);
  return prefix;
}

using KeySpan = std::span<const MetadataEntry>;

// etcd does not list the sizes of values, but those under one directory are alike. So each large directory is divided
// among all threads: a thousandth of the keys, the pages of the placement map, can be most of the bytes.
std::vector<KeySpan> divide_keys(KeySpan keys) {
  const auto get_directory = [](std::string_view key) { return key.substr(0, key.rfind('/') + 1); };
  std::vector<KeySpan> parts;
  while (!keys.empty()) {
    const auto is_in_other_directory = [&](const MetadataEntry& entry) {
      return get_directory(entry.key) != get_directory(keys.front().key);
    };
    const size_t directory_key_count = std::ranges::find_if(keys, is_in_other_directory) - keys.begin();
    const size_t part_key_count =
        std::max(kMinPartKeyCount, divide_rounding_up(directory_key_count, kMaxListThreadCount));
    for (size_t index = 0; index < directory_key_count; index += part_key_count) {
      parts.push_back(keys.first(std::min(part_key_count, keys.size())));
      keys = keys.subspan(parts.back().size());
    }
  }
  return parts;
}

// Returns unconditional transactions that have the operations. They commit atomically with their parent.
Json nest_operations(Json operations) {
  Json transactions = Json::array();
  for (size_t index = 0; index < operations.size(); ++index) {
    transactions[index / kOperationsPerNestedTransaction]["request_txn"]["success"].push_back(
        std::move(operations[index]));
  }
  return transactions;
}

Json encode_transaction(const MetadataTransaction& transaction) {
  Json request = {{"compare", Json::array()}, {"success", Json::array()}};
  for (const auto& [key, revision, value] : transaction.preconditions) {
    request["compare"].push_back({{"key", absl::Base64Escape(key)},
                                  {"target", "MOD"},
                                  {"result", "EQUAL"},
                                  {"mod_revision", std::to_string(revision)}});
    if (!value) continue;
    request["compare"].push_back({{"key", absl::Base64Escape(key)},
                                  {"target", "VALUE"},
                                  {"result", "EQUAL"},
                                  {"value", absl::Base64Escape(*value)}});
  }
  Json& operations = request["success"];
  for (const auto& [key, value] : transaction.changes) {
    Json operation = {{"key", absl::Base64Escape(key)}};
    if (value) operation["value"] = absl::Base64Escape(*value);
    operations.push_back({{value ? "request_put" : "request_delete_range", std::move(operation)}});
  }
  if (operations.size() > MetadataTransaction::kMaxOperationCount) operations = nest_operations(std::move(operations));
  return request;
}

}  // namespace

// Blocking and thread-safe.
class EtcdStore::Client {
 public:
  explicit Client(EtcdSettings settings) : settings_(std::move(settings)) {}

  void set_credentials(const std::vector<TlsCredentials>& credentials) {
    const std::scoped_lock lock(mutex_);
    credentials_ = credentials;
  }

  // etcd's gateway encodes a response on one core, and one thread parses it, so the keys are divided among several.
  Result<std::vector<MetadataEntry>> list(const std::string& prefix) {
    Json request = {{"key", absl::Base64Escape(prefix.empty() ? std::string(1, '\0') : prefix)},
                    {"range_end", absl::Base64Escape(get_prefix_end(prefix))},
                    {"limit", 1}};
    ASSIGN_OR_RETURN(const Json first_page, call(kRangePath, request, Repetition::kSafe, settings_.request_timeout));
    std::vector<MetadataEntry> entries;
    if (get_field(first_page, "more") != true) {
      RETURN_IF_ERROR(parse_header_revision(first_page));
      RETURN_IF_ERROR(append_entries(first_page, entries));
      return entries;
    }
    ASSIGN_OR_RETURN(const int64_t revision, parse_header_revision(first_page));
    request["revision"] = std::to_string(revision);
    request["keys_only"] = true;
    ASSIGN_OR_RETURN(const std::vector<MetadataEntry> keys, list_pages(request, kKeysPerPage));
    request.erase("keys_only");
    return list_parts(request, divide_keys(keys));
  }

  Result<std::vector<MetadataEntry>> read(std::span<const std::string> keys) {
    std::vector<MetadataEntry> entries;
    for (size_t key_count = keys.size(); !keys.empty(); key_count = std::min(key_count, keys.size())) {
      Json request;
      for (const std::string& key : keys.first(key_count)) {
        request["success"].push_back({{"request_range", {{"key", absl::Base64Escape(key)}}}});
      }
      const Result<Json> response = call("/v3/kv/txn", request, Repetition::kSafe, settings_.request_timeout);
      if (has_error(response, ErrorCode::kNoSpace) && key_count > 1) {
        key_count /= 2;
        continue;
      }
      if (!response) return std::unexpected(response.error());
      RETURN_IF_ERROR(parse_header_revision(*response));
      for (const Json& result : get_field(*response, "responses")) {
        RETURN_IF_ERROR(append_entries(get_field(result, "response_range"), entries));
      }
      keys = keys.subspan(key_count);
    }
    return entries;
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

  Result<int64_t> read_revision() {
    ASSIGN_OR_RETURN(const Json response, call(kRangePath, {{"key", absl::Base64Escape(kComparedPrefix)}},
                                               Repetition::kSafe, settings_.request_timeout));
    return parse_header_revision(response);
  }

  // Returns a text that is the same on all members that have the same history up to revision.
  Result<std::string> hash_key_revisions(int64_t revision) {
    const auto entries = list_pages({{"key", absl::Base64Escape(kComparedPrefix)},
                                     {"range_end", absl::Base64Escape(get_prefix_end(kComparedPrefix))},
                                     {"revision", std::to_string(revision)},
                                     {"keys_only", true}},
                                    kKeysPerPage);
    if (!entries && entries.error().message.contains(kFutureRevisionMessage))
      return std::string(kFutureRevisionMessage);
    if (!entries) return std::unexpected(entries.error());
    size_t hash = 0;
    for (const MetadataEntry& entry : *entries)
      hash += std::hash<std::string>()(fmt::format("{} {}", entry.revision, entry.key));
    return std::to_string(hash);
  }

  Result<> compact(int64_t revision) {
    RETURN_IF_ERROR(call("/v3/kv/compaction", {{"revision", std::to_string(revision)}}, Repetition::kUnsafe,
                         settings_.request_timeout));
    return {};
  }

 private:
  // Requires a request with a revision. The first error ends all threads.
  Result<std::vector<MetadataEntry>> list_parts(const Json& request, const std::vector<KeySpan>& parts) {
    std::vector<std::vector<MetadataEntry>> entries_by_part(parts.size());
    std::atomic<size_t> next_index = 0;
    const auto list_next_parts = [&](Json part_request) -> Result<> {
      const ScopeExit end_other_threads([&] { next_index = parts.size(); });
      for (size_t index = next_index++; index < parts.size(); index = next_index++) {
        part_request["key"] = absl::Base64Escape(parts[index].front().key);
        part_request["range_end"] = absl::Base64Escape(parts[index].back().key + '\0');
        ASSIGN_OR_RETURN(entries_by_part[index], list_pages(part_request, settings_.page_entry_count));
      }
      return {};
    };
    std::vector<std::future<Result<>>> threads(std::min(parts.size(), kMaxListThreadCount));
    // If no thread can be started, get() runs the function.
    for (auto& thread : threads)
      thread = std::async(std::launch::async | std::launch::deferred, list_next_parts, request);
    for (auto& thread : threads) RETURN_IF_ERROR(thread.get());
    std::vector<MetadataEntry> entries;
    for (auto& part_entries : entries_by_part) std::ranges::move(part_entries, std::back_inserter(entries));
    return entries;
  }

  // Requires a request with a revision.
  Result<std::vector<MetadataEntry>> list_pages(Json request, size_t max_entry_count) {
    std::vector<MetadataEntry> entries;
    for (size_t entry_count = settings_.first_page_entry_count;;) {
      request["limit"] = entry_count;
      Result<Json> response = call(kRangePath, request, Repetition::kSafe, settings_.page_timeout);
      if (has_error(response, ErrorCode::kNoSpace) && entry_count > 1) {
        entry_count = std::min(entry_count / 2, settings_.first_page_entry_count);
        continue;
      }
      ASSIGN_OR_RETURN(const Json page, std::move(response));
      RETURN_IF_ERROR(parse_header_revision(page));
      const size_t first_index = entries.size();
      RETURN_IF_ERROR(append_entries(page, entries));
      if (entries.size() == first_index || get_field(page, "more") != true) return entries;
      size_t max_entry_bytes = 1;
      for (const MetadataEntry& entry : std::span(entries).subspan(first_index)) {
        max_entry_bytes = std::max(max_entry_bytes, entry.key.size() + entry.value.size());
      }
      request["key"] = absl::Base64Escape(entries.back().key + '\0');
      entry_count =
          std::clamp<size_t>(settings_.page_bytes / max_entry_bytes, 1, std::min(4 * entry_count, max_entry_count));
    }
  }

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
    if (idle_clients_.empty()) return std::make_unique<HttpClient>(credentials_);
    std::unique_ptr<HttpClient> http = std::move(idle_clients_.back());
    idle_clients_.pop_back();
    http->set_credentials(credentials_);
    return http;
  }

  void release_http_client(std::unique_ptr<HttpClient> http) {
    const std::scoped_lock lock(mutex_);
    idle_clients_.push_back(std::move(http));
  }

  const EtcdSettings settings_;
  std::atomic<size_t> endpoint_index_ = 0;
  std::mutex mutex_;
  std::vector<TlsCredentials> credentials_ = settings_.tls_credentials;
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

void EtcdStore::set_credentials(const std::vector<TlsCredentials>& credentials) {
  client_->set_credentials(credentials);
  for (const auto& [endpoint, member_client] : member_clients_) member_client->set_credentials(credentials);
}

// Members diverge if a majority has lost its data and forms a new cluster, which the others take for their own.
Task<std::vector<ProbeResult>> EtcdStore::probe_members() {
  std::vector<ProbeResult> probes;
  int64_t revision = 0;
  for (const auto& [endpoint, member_client] : member_clients_) {
    auto read = [client = member_client] { return client->read_revision(); };
    const Result<int64_t> member_revision = co_await run_on_thread(runtime_.get_mailbox(), std::move(read));
    probes.push_back({endpoint, member_revision ? Result<>() : std::unexpected(member_revision.error())});
    revision = std::max(revision, member_revision.value_or(0));
  }
  if (runtime_.now() < next_comparison_time_ || probes.size() == 1) co_return probes;
  std::map<std::string, std::vector<ProbeResult*>> probes_by_content;
  Duration min_duration = Duration::max();
  for (ProbeResult& probe : probes) {
    if (!probe.result) continue;
    auto read = [client = member_clients_.at(probe.address), revision] { return client->hash_key_revisions(revision); };
    const TimePoint read_time = runtime_.now();
    const Result<std::string> content = co_await run_on_thread(runtime_.get_mailbox(), std::move(read));
    min_duration = std::min(min_duration, runtime_.now() - read_time);
    if (content) probes_by_content[*content].push_back(&probe);
  }
  if (probes_by_content.size() == 1) next_comparison_time_ = runtime_.now() + kComparisonPauseFactor * min_duration;
  for (const auto& [content, group] : probes_by_content) {
    if (probes_by_content.size() == 1 || 2 * group.size() > probes.size()) continue;
    for (ProbeResult* probe : group) {
      probe->result = make_error(ErrorCode::kCorrupt,
                                 "its content differs from that of another member: stop all members, erase their data "
                                 "directories, start them, and run `strew recover`");
    }
  }
  co_return probes;
}

Task<Result<std::vector<MetadataEntry>>> EtcdStore::list(std::string prefix) {
  const Semaphore::Permit permit = co_await thread_slots_.acquire();
  co_return co_await run_on_thread(runtime_.get_mailbox(), [client = client_, prefix] { return client->list(prefix); });
}

Task<Result<std::vector<MetadataEntry>>> EtcdStore::read(std::vector<std::string> keys) {
  const Semaphore::Permit permit = co_await thread_slots_.acquire();
  auto send = [client = client_, keys = std::move(keys)] { return client->read(keys); };
  co_return co_await run_on_thread(runtime_.get_mailbox(), std::move(send));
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
    // Earlier processes may each have ended just before their first full interval.
    interval_bytes_ = compaction_interval_bytes_ - compaction_interval_bytes_ / kFirstCompactionDivisor;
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
