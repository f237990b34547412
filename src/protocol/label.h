// The names of processes and the labels of racks, which operators type or read from files.
#pragma once

#include <string>
#include <string_view>

namespace strew {

// Removes whitespace, no-break spaces and byte order marks from both ends.
std::string trim_label(std::string_view label);
// Two labels have the same result if they differ only by ASCII case and by what trim_label removes.
std::string normalize_label(std::string_view label);

}  // namespace strew
