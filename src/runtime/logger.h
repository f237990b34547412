// The logger type of every component.
#pragma once

#include <spdlog/logger.h>

// Each file that logs would otherwise compile all of fmt's formatting code, which takes about 5 s.
extern template void fmt::detail::vformat_to<char>(buffer<char>&, string_view, format_args, locale_ref);
