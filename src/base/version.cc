#include "base/version.h"

namespace strew {

const char* get_version() { return STREW_VERSION; }

}  // namespace strew
