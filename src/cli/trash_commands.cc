#include "cli/trash_commands.h"

#include "cli/api_client.h"
#include "cli/quantities.h"
#include "cli/volume_commands.h"
#include "protocol/volume_name.h"

namespace strew {

Result<> list_trash(const Config& config, const TrashOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(Json entries, ApiClient(config).get(options.is_all ? "/v1/deleted-volumes" : "/v1/trash"));
  for (Json& entry : entries) {
    if (format != OutputFormat::kTable) break;
    entry["deleted"] = format_unix_time(get_count(entry, "deleted_unix_seconds"));
    entry["purged_in"] = get_field(entry, "is_restorable") == true
                             ? format_duration(get_count(entry, "remaining_seconds") * 1s)
                             : "purged";
  }
  print_rows(format, entries,
             {"name", "entry", "size_bytes", "stored_bytes", "snapshot_count", "clone_count", "deleted", "purged_in"});
  return {};
}

Result<> restore_trash_entry(const Config& config, const TrashOptions& options, OutputFormat format) {
  const std::string name = options.name.value_or("");
  RETURN_IF_ERROR(validate_volume_reference(name));
  Json body = Json::object();
  if (options.new_name) body["name"] = *options.new_name;
  return print_changed_volume(ApiClient(config).call("POST", fmt::format("/v1/trash/{}/restore", name), body), format);
}

Result<> purge_trash(const Config& config, const TrashOptions& options, OutputFormat format) {
  if (options.is_all == options.name.has_value())
    return make_error(ErrorCode::kInvalidArgument, "give either NAME or --all");
  ApiClient api(config);
  if (options.is_all) return print_reply(api.call("DELETE", "/v1/trash"), format);
  ASSIGN_OR_RETURN(const Json entry, api.call_for_volume("DELETE", "trash", *options.name));
  print_object(format, {{"purged", get_text(entry, "entry")}, {"clone_count", get_count(entry, "clone_count")}});
  return {};
}

}  // namespace strew
