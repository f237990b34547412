#include "cli/vhost_registrations.h"

#include <absl/strings/str_split.h>

#include "protocol/volume_name.h"

namespace strew {
namespace {

// Each line has an export name, a space, and the user ID, which may be empty.
constexpr char kRegistrationsFileName[] = "vhost-exports";

}  // namespace

Result<> restore_vhost_registrations(const Path& state_directory, const Path& vhost_directory) {
  const Path path = state_directory / kRegistrationsFileName;
  if (std::error_code error; !is_present(path) || !std::filesystem::is_empty(vhost_directory, error)) return {};
  ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  for (const absl::string_view line : absl::StrSplit(text, '\n', absl::SkipWhitespace())) {
    const std::pair<std::string, std::string> fields = absl::StrSplit(line, absl::MaxSplits(' ', 1));
    if (!validate_volume_reference(fields.first)) {
      return make_error(ErrorCode::kInvalidArgument, "{} has the invalid export name {}: correct or delete that file",
                        path.native(), quote_name(fields.first));
    }
    RETURN_IF_ERROR(write_text_file(vhost::get_registration_path(vhost_directory, fields.first), fields.second,
                                    Durability::kVolatile));
  }
  return {};
}

Result<> store_vhost_registrations(const Path& state_directory, const vhost::Registrations& registrations) {
  std::string text;
  for (const auto& [export_name, user_id] : registrations) text += fmt::format("{} {}\n", export_name, user_id);
  const Path path = state_directory / kRegistrationsFileName;
  if (read_text_file(path).value_or("") == text) return {};
  return write_text_file(path, text);
}

}  // namespace strew
