#include "controller/store/election.h"

#include <algorithm>

#include "controller/store/stored_value.h"

namespace strew {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kFailureLogInterval = 10s;
constexpr uint64_t kLoadedBytesPerSecond = 32 * kMiB;

}  // namespace

Task<Result<Leadership>> read_leadership(MetadataStore& metadata) {
  CO_ASSIGN_OR_RETURN(const auto entries, co_await metadata.list(std::string(kLeaderKey)));
  Leadership leadership;
  if (entries.empty()) co_return leadership;
  CO_RETURN_IF_ERROR(decode_stored_value(kLeaderKey, entries.front().value, leadership.record));
  leadership.revision = entries.front().revision;
  leadership.value = entries.front().value;
  co_return leadership;
}

Duration estimate_load_time(const stored::Leader& record) {
  return 1s * static_cast<int64_t>(record.state_bytes() / kLoadedBytesPerSecond);
}

MetadataTransaction make_leader_transaction(const Leadership& expected, const std::string& value) {
  const auto expected_value = expected.revision != 0 ? std::optional(expected.value) : std::nullopt;
  return {.preconditions = {{std::string(kLeaderKey), expected.revision, expected_value}},
          .changes = {{std::string(kLeaderKey), value}}};
}

Result<> check_controller_version(Runtime& runtime, ClusterVersion active_version) {
  const Result<> fit =
      check_version_fits("this controller", runtime.get_version_gate().get_supported_versions(), active_version);
  if (fit) return {};
  return make_error(ErrorCode::kCorrupt, "{}", fit.error().message);
}

Election::Election(Runtime& runtime, MetadataStore& metadata, std::string name, ClusterIdentity* identity)
    : runtime_(runtime), metadata_(metadata), name_(std::move(name)), identity_(identity) {
  runtime.fill_secure_random({reinterpret_cast<MutableBytes::value_type*>(&process_id_), sizeof(process_id_)});
}

Task<Result<Leadership>> Election::campaign(std::function<bool()> has_state) {
  int64_t observed_revision = 0;
  Duration unchanged_duration{};
  for (TimePoint polled_at = runtime_.now();; co_await sleep_for(kPollInterval)) {
    Result<Leadership> current = co_await read_leadership(metadata_);
    if (has_error(current, ErrorCode::kCorrupt)) co_return current;
    if (current && current->record.cluster_version() != 0) {
      CO_RETURN_IF_ERROR(check_controller_version(runtime_, current->record.cluster_version()));
    }
    if (current && identity_ != nullptr) identity_->set_id(current->record.cluster_id());
    // The leader cannot renew while the metadata store is slow or down, so that time does not count against it.
    const Duration elapsed = std::min(runtime_.now() - polled_at, 2 * kPollInterval);
    polled_at = runtime_.now();
    const int64_t revision = current ? current->revision : 0;
    unchanged_duration = current && revision == observed_revision ? unchanged_duration + elapsed : Duration::zero();
    observed_revision = revision;
    if (!current) {
      log_failure(current.error());
      continue;
    }
    const Duration timeout = revision == 0 || is_own_record(current->record) ? 0s : kLeaderTimeout;
    const Duration load_time = estimate_load_time(current->record);
    if (unchanged_duration < timeout + (has_state() ? 0s : std::min(load_time, 2 * kLeaderTimeout))) continue;
    Result<Leadership> claimed = co_await claim(std::move(*current));
    if (claimed) co_return claimed;
    if (claimed.error().code != ErrorCode::kConflict) log_failure(claimed.error());
  }
}

void Election::log_failure(const Error& error) {
  failure_ = error.message;
  failed_at_ = runtime_.now();
  if (failed_at_ < next_log_time_) return;
  next_log_time_ = failed_at_ + kFailureLogInterval;
  runtime_.count_event("controller.etcd_failure_logged");
  runtime_.get_logger().error("etcd_request_failed cause={:?}", failure_);
}

std::string Election::get_recent_failure() const {
  return runtime_.now() < failed_at_ + 2 * kLeaderTimeout ? failure_ : "";
}

// A restarted controller need not wait for its former process. It uses that shortcut once, so that two controllers
// that were given the same name do not depose each other for ever.
bool Election::is_own_record(const stored::Leader& record) const {
  return record.process_id() == process_id_ || (!has_led_ && record.name() == name_);
}

Task<Result<Leadership>> Election::claim(Leadership current) {
  current.record.set_name(name_);
  current.record.set_process_id(process_id_);
  current.record.set_term(current.record.term() + 1);
  current.record.set_write_count(current.record.write_count() + 1);
  current.renewed_at = runtime_.now();
  std::string value = encode_stored_value(current.record);
  CO_ASSIGN_OR_RETURN(current.revision, co_await metadata_.commit(make_leader_transaction(current, value)));
  current.value = std::move(value);
  has_led_ = true;
  co_return current;
}

}  // namespace strew
