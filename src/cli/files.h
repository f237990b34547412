// Small files that the CLI reads and writes whole.
#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"

namespace strew {

using Path = std::filesystem::path;

// Returns the content without a UTF-8 byte order mark. Refuses a file of more than 1 MiB.
Result<std::string> read_text_file(const Path& path);

enum class Durability : uint8_t { kVolatile, kSynced };

// With kKept, an existing file's owner, group and mode stay. Otherwise only the caller can read it.
enum class FileAccess : uint8_t { kPrivate, kKept };

// Replaces the file atomically.
Result<> write_text_file(const Path& path, std::string_view text, Durability durability = Durability::kSynced,
                         FileAccess access = FileAccess::kPrivate);

// Creates the directory and its parents if needed, and returns its canonical path.
Result<Path> create_directory_tree(const Path& path);

bool is_present(const Path& path);

}  // namespace strew
