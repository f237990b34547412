#include "cli/membership_commands.h"

#include <fmt/ranges.h>

#include <functional>
#include <thread>

#include "cli/api_client.h"
#include "cli/quantities.h"

namespace strew {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 200ms;
constexpr Duration kRegistrationTimeout = 60s;
// An error that the node reported before it received the request is outdated after this long.
constexpr Duration kDeviceReportDelay = 4s;
constexpr Duration kErasureProgressTimeout = 8s;
// The leader's refusal of a maintenance has it too.
constexpr std::string_view kUnsafeStopText = "cannot be stopped safely";

std::string make_disk_path(const MembershipOptions& options) { return fmt::format("/v1/disks/{}", options.disk_id); }
std::string make_machine_path(const std::string& name) { return "/v1/machines/" + escape_url_component(name); }

// Repeats a GET until describe_wait returns an empty text, and prints its other results as progress.
Result<Json> poll_resource(ApiClient& api, const std::string& path,
                           const std::function<Result<std::string>(const Json&)>& describe_wait) {
  ProgressPrinter progress;
  for (auto answered_at = Clock::now();; std::this_thread::sleep_for(kPollInterval)) {
    Result<Json> reply = api.get(path);
    if (!reply && Clock::now() > answered_at + ApiClient::kOutageTimeout) return reply;
    if (!reply) continue;
    answered_at = Clock::now();
    ASSIGN_OR_RETURN(const std::string text, describe_wait(*reply));
    if (text.empty()) return reply;
    progress.report(text);
  }
}

const Json* find_working_disk(const Json& disks, const MembershipOptions& options) {
  for (const Json& disk : disks) {
    if (get_text(disk, "machine") == options.machine_name && get_text(disk, "path") == options.path &&
        get_field(disk, "state") != "failed") {
      return &disk;
    }
  }
  return nullptr;
}

Result<> check_device_is_usable(ApiClient& api, const MembershipOptions& options) {
  const Result<Json> machine = api.get(make_machine_path(options.machine_name));
  if (!machine) return {};
  for (const Json& device : get_field(*machine, "unusable_devices")) {
    if (!device.is_string() || !device.get<std::string>().starts_with(options.path + ": ")) continue;
    return make_error(ErrorCode::kIo, "machine {} cannot use {}", options.machine_name, device.get<std::string>());
  }
  return {};
}

Result<> change_machine(const Config& config, const MembershipOptions& options, const Json& body, OutputFormat format) {
  return print_reply(ApiClient(config).call("PATCH", make_machine_path(options.machine_name), body), format);
}

// kind is "machine" or "rack", here and in the next functions.
std::string make_stop_path(std::string_view kind, const MembershipOptions& options) {
  return fmt::format("/v1/{}s/{}", kind, escape_url_component(options.machine_name));
}

// Returns an empty text if the subject can be stopped.
std::string describe_stop_objection(std::string_view kind, const Json& subject) {
  if (get_field(subject, "can_stop") == true) return "";
  const Json& objections = get_field(subject, "stop_objections");
  return fmt::format("{} {} {}: {}", kind, get_text(subject, "name"), kUnsafeStopText,
                     objections.is_array() && !objections.empty() ? serialize_json(objections.front()) : "");
}

// Returns an empty text unless a machine in maintenance has yet to restart.
std::string find_unrestarted_machine(const Json& subject) {
  if (const Json& names = get_field(subject, "unrestarted_machines"); names.is_array()) {
    return !names.empty() && names.front().is_string() ? names.front().get<std::string>() : "";
  }
  const bool is_awaited =
      get_field(subject, "is_in_maintenance") == true && get_field(subject, "has_restarted") == false;
  return is_awaited ? get_text(subject, "name") : "";
}

Result<> check_stop(const Config& config, std::string_view kind, const MembershipOptions& options,
                    OutputFormat format) {
  ApiClient api(config);
  const std::string path = make_stop_path(kind, options);
  const auto describe_wait = [&](const Json& subject) {
    const std::string name = find_unrestarted_machine(subject);
    if (name.empty()) return describe_stop_objection(kind, subject);
    return fmt::format("machine {} has not restarted since its maintenance began", name);
  };
  Result<Json> subject = api.get(path);
  if (subject && options.wait) subject = poll_resource(api, path, describe_wait);
  RETURN_IF_ERROR(print_reply(subject, format));
  const std::string objection = describe_stop_objection(kind, *subject);
  if (objection.empty()) return {};
  return make_error(ErrorCode::kConflict, "{}", objection);
}

Result<> request_maintenance(const Config& config, std::string_view kind, const MembershipOptions& options,
                             OutputFormat format) {
  ApiClient api(config);
  const std::string path = make_stop_path(kind, options);
  if (options.wait) RETURN_IF_ERROR(api.get(path));
  while (true) {
    if (options.wait) RETURN_IF_ERROR(poll_resource(api, path, std::bind_front(describe_stop_objection, kind)));
    const Result<Json> reply = api.call("PATCH", path, {{"is_in_maintenance", true}, {"force", options.force}});
    // A new objection may have arisen since the poll.
    if (reply || !options.wait || !reply.error().message.contains(kUnsafeStopText)) return print_reply(reply, format);
  }
}

Result<> run_rebalance(const Config& config, const std::string& path, const MembershipOptions& options,
                       OutputFormat format) {
  ApiClient api(config);
  const Result<Json> reply = api.call("POST", path, Json::object());
  if (!reply || !options.wait) return print_reply(reply, format);
  const auto describe_wait = [](const Json& repair) -> Result<std::string> {
    const std::string state = get_text(repair, "rebalance_state");
    if (state == "idle") return "";
    return fmt::format("The rebalance is {}: {} planned", state,
                       format_size(get_count(repair, "rebalance_remaining_bytes")));
  };
  return print_reply(poll_resource(api, "/v1/repair", describe_wait), format);
}

}  // namespace

Result<> list_disks(const Config& config, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json disks, ApiClient(config).get("/v1/disks"));
  print_rows(format, disks,
             {"id", "machine", "state", "weight", "capacity_bytes", "used_bytes", "repair_read_bytes",
              "repair_written_bytes", "path"});
  return {};
}

Result<> add_disk(const Config& config, const MembershipOptions& options, OutputFormat format) {
  ApiClient api(config);
  const Json device = {{"machine", options.machine_name}, {"path", options.path}};
  RETURN_IF_ERROR(api.call("POST", "/v1/devices", device));
  const auto start_time = Clock::now();
  const Result<Json> disks = poll_resource(api, "/v1/disks", [&](const Json& reply) -> Result<std::string> {
    if (find_working_disk(reply, options) != nullptr) return "";
    if (Clock::now() > start_time + kDeviceReportDelay) RETURN_IF_ERROR(check_device_is_usable(api, options));
    if (Clock::now() < start_time + kRegistrationTimeout) return "Waiting for the node to open " + options.path;
    return make_error(ErrorCode::kTimeout, "{} has not registered: see the log of machine {}", options.path,
                      options.machine_name);
  });
  if (disks) return print_reply(*find_working_disk(*disks, options), format);
  (void)api.call("DELETE", "/v1/devices", device);
  return std::unexpected(disks.error());
}

Result<> drain_disk(const Config& config, const MembershipOptions& options, OutputFormat format) {
  ApiClient api(config);
  const Result<Json> reply = api.call("PATCH", make_disk_path(options), {{"is_draining", !options.cancel}});
  if (!reply || !options.wait) return print_reply(reply, format);
  const auto describe_wait = [&](const Json& disk) -> Result<std::string> {
    const std::string state = get_text(disk, "state");
    if (state == "drained") return "";
    if (state != "draining" && state != "suspect") {
      return make_error(ErrorCode::kConflict, "the drain has ended because disk {} is {}", options.disk_id, state);
    }
    return fmt::format("Disk {} is {}: {} used, in {} lanes", options.disk_id, state,
                       format_size(get_count(disk, "used_bytes")), get_field(disk, "lane_indexes").size());
  };
  return print_reply(poll_resource(api, make_disk_path(options), describe_wait), format);
}

Result<> remove_disk(const Config& config, const MembershipOptions& options, OutputFormat format) {
  ApiClient api(config);
  RETURN_IF_ERROR(api.call("DELETE", make_disk_path(options), {{"force", options.force}}));
  Json erasure;
  bool may_hold_plaintext = true;
  auto progress_time = Clock::now();
  const auto describe_wait = [&](const Json& disk) -> Result<std::string> {
    if (erasure != get_field(disk, "erasure")) progress_time = Clock::now();
    erasure = get_field(disk, "erasure");
    may_hold_plaintext = get_field(disk, "plaintext_bytes") != 0;
    const std::string state = get_text(erasure, "state");
    if (state == "erased" || state == "failed" || Clock::now() > progress_time + kErasureProgressTimeout) return "";
    return fmt::format("Disk {} is removed: {} erased", options.disk_id,
                       format_size(get_count(erasure, "erased_bytes")));
  };
  RETURN_IF_ERROR(print_reply(poll_resource(api, make_disk_path(options), describe_wait), format));
  if (get_text(erasure, "state") == "erased") return {};
  const std::string failure = get_text(erasure, "failure");
  const std::string cause = failure.empty() ? "its node or its device does not respond" : failure;
  if (may_hold_plaintext) {
    return make_error(ErrorCode::kIo,
                      "disk {} was removed but not erased, and may hold client data in plaintext, so destroy it: {}",
                      options.disk_id, cause);
  }
  fmt::print(stderr, "strew: disk {} was removed but not erased, and holds client data only encrypted: {}\n",
             options.disk_id, cause);
  return {};
}

Result<> reweight_disk(const Config& config, const MembershipOptions& options, OutputFormat format) {
  Json weight_bytes;
  if (options.weight != "capacity") {
    ASSIGN_OR_RETURN(weight_bytes, parse_size(options.weight));
  }
  return print_reply(ApiClient(config).call("PATCH", make_disk_path(options), {{"weight_bytes", weight_bytes}}),
                     format);
}

Result<> rebalance_disks(const Config& config, const MembershipOptions& options, OutputFormat format) {
  return run_rebalance(config, "/v1/rebalance", options, format);
}

Result<> rebalance_placement(const Config& config, const MembershipOptions& options, OutputFormat format) {
  return run_rebalance(config, "/v1/placement/rebalance", options, format);
}

Result<> show_placement(const Config& config, OutputFormat format) {
  return print_reply(ApiClient(config).get("/v1/placement"), format);
}

Result<> list_machines(const Config& config, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json machines, ApiClient(config).get("/v1/machines"));
  print_rows(format, machines, {"name", "rack", "address", "state", "is_in_maintenance", "disk_ids", "version"});
  return {};
}

Result<> check_machine_stop(const Config& config, const MembershipOptions& options, OutputFormat format) {
  return check_stop(config, "machine", options, format);
}

Result<> wait_for_machine_restart(const Config& config, const MembershipOptions& options, OutputFormat format) {
  ApiClient api(config);
  const std::string path = make_machine_path(options.machine_name);
  ASSIGN_OR_RETURN(const Json initial, api.get(path));
  const auto describe_wait = [&](const Json& machine) {
    if (get_field(initial, "has_restarted") != true &&
        get_field(machine, "start_id") == get_field(initial, "start_id")) {
      return fmt::format("machine {} has not restarted yet", options.machine_name);
    }
    return get_field(machine, "state") == "up" ? "" : fmt::format("machine {} is silent", options.machine_name);
  };
  return print_reply(poll_resource(api, path, describe_wait), format);
}

Result<> begin_maintenance(const Config& config, const MembershipOptions& options, OutputFormat format) {
  return request_maintenance(config, "machine", options, format);
}

Result<> list_racks(const Config& config, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json racks, ApiClient(config).get("/v1/racks"));
  print_rows(format, racks, {"name", "is_in_maintenance", "machines"});
  return {};
}

Result<> check_rack_stop(const Config& config, const MembershipOptions& options, OutputFormat format) {
  return check_stop(config, "rack", options, format);
}

Result<> begin_rack_maintenance(const Config& config, const MembershipOptions& options, OutputFormat format) {
  return request_maintenance(config, "rack", options, format);
}

Result<> end_rack_maintenance(const Config& config, const MembershipOptions& options, OutputFormat format) {
  return print_reply(ApiClient(config).call("PATCH", make_stop_path("rack", options), {{"is_in_maintenance", false}}),
                     format);
}

Result<> end_maintenance(const Config& config, const MembershipOptions& options, OutputFormat format) {
  return change_machine(config, options, {{"is_in_maintenance", false}}, format);
}

Result<> drain_machine(const Config& config, const MembershipOptions& options, OutputFormat format) {
  ApiClient api(config);
  const Result<Json> reply =
      api.call("PATCH", make_machine_path(options.machine_name), {{"is_draining", !options.cancel}});
  if (!reply || !options.wait) return print_reply(reply, format);
  RETURN_IF_ERROR(poll_resource(api, "/v1/disks", [&](const Json& disks) -> Result<std::string> {
    size_t needed_count = 0;
    for (const Json& disk : disks) {
      // The machine may get another name meanwhile.
      if (std::ranges::count(get_field(*reply, "disk_ids"), get_field(disk, "id")) == 0) continue;
      if (get_field(disk, "is_draining") != true) {
        return make_error(ErrorCode::kConflict, "disk {} is not being drained", get_text(disk, "id"));
      }
      if (get_field(disk, "is_needed") == true) ++needed_count;
    }
    return needed_count == 0 ? "" : fmt::format("{} disks of {} are still needed", needed_count, options.machine_name);
  }));
  return print_reply(reply, format);
}

Result<> fail_machine(const Config& config, const MembershipOptions& options, OutputFormat format) {
  return change_machine(config, options, {{"is_failed", true}}, format);
}

Result<> wait_for_machine_disks(const Config& config, const std::string& machine_name, size_t disk_count) {
  ApiClient api(config);
  const auto deadline = Clock::now() + kRegistrationTimeout;
  RETURN_IF_ERROR(poll_resource(api, "/v1/machines", [&](const Json& machines) -> Result<std::string> {
    for (const Json& machine : machines) {
      if (get_text(machine, "name") == machine_name && get_field(machine, "disk_ids").size() >= disk_count) return "";
    }
    if (Clock::now() < deadline) return "Waiting for the disks of " + machine_name;
    return make_error(ErrorCode::kTimeout, "machine {} has not registered {} disks", machine_name, disk_count);
  }));
  return {};
}

}  // namespace strew
