#include "protocol/label.h"

#include <absl/strings/ascii.h>

#include <array>
#include <utility>

namespace strew {

std::string trim_label(std::string_view label) {
  constexpr std::array<std::string_view, 8> kBlanks = {" ", "\t", "\n", "\v", "\f", "\r", "\u00a0", "\ufeff"};
  for (size_t previous_size = 0; label.size() != std::exchange(previous_size, label.size());) {
    for (const std::string_view blank : kBlanks) {
      if (label.starts_with(blank)) label.remove_prefix(blank.size());
      if (label.ends_with(blank)) label.remove_suffix(blank.size());
    }
  }
  return std::string(label);
}

std::string normalize_label(std::string_view label) { return absl::AsciiStrToLower(trim_label(label)); }

}  // namespace strew
