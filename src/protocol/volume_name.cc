#include "protocol/volume_name.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

namespace strew {

std::string quote_name(const std::string& name) {
  return '"' + absl::CHexEscape(name.substr(0, 2 * kMaxVolumeNameBytes)) + '"';
}

Result<> validate_name(std::string_view kind, const std::string& name) {
  const auto is_valid = [](char symbol) {
    return absl::ascii_isalnum(symbol) || std::string_view("._-").contains(symbol);
  };
  if (!name.empty() && name.size() <= kMaxVolumeNameBytes && absl::ascii_isalnum(name.front()) &&
      std::ranges::all_of(name, is_valid)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{} name {} is invalid: use 1 to {} ASCII letters, digits, '.', '_' and '-', and start with a "
                    "letter or digit",
                    kind, quote_name(name), kMaxVolumeNameBytes);
}

Result<> validate_volume_reference(const std::string& name) {
  const std::string volume_name = strip_export_suffix(name);
  // A suffix has the syntax of a name. Without one, the error quotes the whole text.
  const bool has_suffix = volume_name != name && validate_name("volume", name.substr(volume_name.size() + 1));
  return validate_name("volume", has_suffix ? volume_name : name);
}

}  // namespace strew
