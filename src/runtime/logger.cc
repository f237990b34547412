#include "runtime/logger.h"

template void fmt::detail::vformat_to<char>(buffer<char>&, string_view, format_args, locale_ref);
