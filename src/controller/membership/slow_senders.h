// Decides which saturated machines a rebuild should read around (journal/design/slow-senders.md). It does no I/O.
//
// A Clay repair needs all 11 survivors, so the slowest machine sets a rebuild's end. Without one survivor it reads 4.5
// to 8 bytes per byte instead of 2.75, but in a large cluster only a few percent of the ranges contain a given machine.
#pragma once

#include <cstddef>
#include <span>

namespace strew {

// rate_fractions are the rates of the machines whose links are saturated, as fractions of the median machine's, in
// ascending order. Returns how many of the first to avoid, in addition to the avoided_count that already are.
size_t count_senders_to_avoid(std::span<const double> rate_fractions, size_t avoided_count, size_t machine_count);

}  // namespace strew
