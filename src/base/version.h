// The version of this program.
#pragma once

namespace strew {

const char* get_version();

}  // namespace strew
