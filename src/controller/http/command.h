// One attempt at an API request that changes something.
//
// The HTTP server (api_caller.h) first has the request bound, then confirms that its client still waits, and only then
// sends the attempts, each with the binding. A client that gives up therefore sends its next request after that
// binding.
//
// Invariants, for a request with a binding:
// - It refers to the volume, snapshot or machine that it named, and to the losses that existed, at the first binding.
// - Each of its steps takes effect at most once, in all terms together.
// - A step takes effect only in the binding's term, before its expiry, and if no request that was bound later has
//   changed the same object. Otherwise the binding is stale, and the HTTP server starts over with a renewed one.
#pragma once

#include "controller/control_state.h"
#include "controller/http/api_json.h"

namespace strew::api {

class Command;

struct CommandRoute {
  // The objects whose changes a request is ordered with, besides the volume name in its body.
  enum class Scope : uint8_t { kNone, kVolume, kLosses, kMembership };

  std::string_view method;
  // Segments may be VOLUME, SNAPSHOT and ENTRY, a volume in the trash. The last may be NAME, which matches all that
  // remains.
  std::string_view pattern;
  std::set<std::string> field_names;
  Scope scope = Scope::kNone;
  Task<Result<Json>> (*handler)(ControlState& state, Command& command) = nullptr;
  bool accepts_earlier_export_name = false;

  // VOLUME may then be several names, separated by commas.
  bool accepts_volume_group() const { return pattern.starts_with("/v1/snapshots/") && scope == Scope::kVolume; }
};

struct PathParameters {
  std::optional<std::string> volume;
  std::optional<std::string> snapshot;
  std::optional<std::string> trash_entry;
  std::string name;
};

class Command {
 public:
  // A forced rollback and the start and abort of a receive have both steps, and other requests only the first.
  enum class Step : uint8_t { kMain, kFence };

  // Validates the body, and resolves the path unless the request has a binding.
  static Result<Command> parse(ControlState& state, const wire::ApiRequest& request, const CommandRoute& route,
                               PathParameters parameters);

  const wire::ApiRequest& get_request() const { return request_; }
  const CommandRoute& get_route() const { return route_; }
  const std::string& get_caller_tenant() const { return request_.sender().tenant(); }
  const Json& get_body() const { return body_; }
  const PathParameters& get_parameters() const { return parameters_; }
  const stored::CommandBinding& get_binding() const { return binding_; }
  VolumeId get_volume_id() const { return VolumeId{binding_.volume()}; }
  // Only the routes of the trash and of losses find a deleted volume.
  Result<const VolumeCatalog::Volume*> find_volume() const;
  // Returns those of the path that still exist.
  std::vector<const VolumeCatalog::Volume*> list_volumes() const;
  const auto& get_targets() const { return binding_.targets(); }
  Result<const stored::Snapshot*> find_snapshot(const stored::CommandTarget& target) const;
  Result<const DiskRegistry::Machine*> find_machine() const;

  // Returns the serialized binding, with a new sequence number and expiry.
  Result<std::string> renew_binding();
  bool is_applied(Step step = Step::kMain) const;
  // Fails if the binding is stale, if the caller no longer sees its volumes, or if a receive excludes the request.
  Result<> check_binding();
  // A refusal tells the client about the state too, so it makes earlier bindings stale as a change does. That of a
  // tenant does so only within that tenant.
  void record_refusal(const Error& error);
  bool is_binding_stale() const { return is_binding_stale_; }
  // Calls change unless the step has taken effect or the binding is stale. If change fails, it has changed nothing.
  Result<> apply(absl::FunctionRef<Result<>()> change, Step step = Step::kMain);
  // As apply(), for a change whose reply describes what no longer exists afterwards. handle_command() answers a
  // repetition with that reply.
  Result<Json> apply_deletion(absl::FunctionRef<Result<Json>()> change);

 private:
  Command(ControlState& state, const wire::ApiRequest& request, const CommandRoute& route, PathParameters parameters)
      : state_(state), request_(request), route_(route), parameters_(std::move(parameters)) {}

  bool is_bound() const { return !request_.binding().empty(); }
  bool accepts_deleted_volume() const {
    return parameters_.trash_entry || route_.scope == CommandRoute::Scope::kLosses;
  }
  uint64_t get_step_id(Step step) const { return request_.request_id() + std::to_underlying(step); }
  // change returns the reply to store, or an empty string.
  Result<> apply_and_log(absl::FunctionRef<Result<std::string>()> change, Step step);
  Result<> resolve_path();
  // A volume may have been assigned to another tenant since the binding.
  Result<> check_visibility() const;
  Result<> check_outcome_is_known() const;
  std::vector<std::string> split_volume_parameter() const;
  Result<> add_target(const std::string& name);
  std::vector<std::string> list_snapshot_keys() const;
  // The objects that the request changes, and those whose later change makes its binding stale.
  std::vector<std::string> list_object_keys() const;
  std::vector<std::string> list_conflict_keys() const;
  // Returns a key that orders only the requests of the caller's tenant, so that it cannot delay those of others.
  std::string make_tenant_key(const std::string& key) const;

  ControlState& state_;
  const wire::ApiRequest& request_;
  const CommandRoute& route_;
  PathParameters parameters_;
  Json body_;
  stored::CommandBinding binding_;
  bool is_binding_stale_ = false;
};

// For a client that has connected: only a rollback whose caller still waits may discard its writes.
void invalidate_rollback_bindings(ControlState& state, VolumeId id);
// Both are ascending. A blocked journal has a batch that only an operator can decide.
std::vector<uint64_t> list_blocked_journals(const ControlState& state);
std::vector<uint64_t> list_possible_loss_journals(const ControlState& state);
// name is a volume name or an export name. Returns kNotFound for a volume that the request's token does not see.
Result<const VolumeCatalog::Volume*> find_visible_volume(const ControlState& state, const wire::ApiRequest& request,
                                                         const std::string& name);
// For use after a suspension, when the volume's names may have changed or may belong to a successor.
// Returns kNotFound for a deleted volume.
Result<const VolumeCatalog::Volume*> find_volume_by_id(const ControlState& state, VolumeId id);

}  // namespace strew::api
