#include "cli/files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>

#include "base/units.h"
#include "runtime/linux/file_descriptor.h"

namespace strew {
namespace {

constexpr size_t kMaxTextBytes = kMiB;
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

}  // namespace

Result<std::string> read_text_file(const Path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) return make_system_error(ErrorCode::kIo, "open", path.native());
  std::string text;
  std::array<char, kBlockBytes> piece{};
  while (const ssize_t size = ::read(file.get(), piece.data(), piece.size())) {
    if (size < 0) return make_system_error(ErrorCode::kIo, "read", path.native());
    text.append(piece.data(), size);
    if (text.size() > kMaxTextBytes) {
      return make_error(ErrorCode::kInvalidArgument, "{} is larger than {} bytes", path.native(), kMaxTextBytes);
    }
  }
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  return text;
}

Result<> write_text_file(const Path& path, std::string_view text, Durability durability, FileAccess access) {
  std::string temporary_path = path.native() + ".XXXXXX";
  const FileDescriptor file(::mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_open()) return make_system_error(ErrorCode::kIo, "create", path.native());
  const bool is_synced = durability == Durability::kSynced;
  struct stat previous{};
  const bool keeps_access = access == FileAccess::kKept && ::stat(path.c_str(), &previous) == 0;
  errno = ENOSPC;  // The cause of a short write, which does not set errno.
  if ((keeps_access && (::fchown(file.get(), previous.st_uid, previous.st_gid) != 0 ||
                        ::fchmod(file.get(), previous.st_mode & (S_IRWXU | S_IRWXG)) != 0)) ||
      ::write(file.get(), text.data(), text.size()) != std::ssize(text) || (is_synced && ::fsync(file.get()) != 0) ||
      ::rename(temporary_path.c_str(), path.c_str()) != 0) {
    const int error_number = errno;
    ::unlink(temporary_path.c_str());
    return make_system_error(ErrorCode::kIo, "write", path.native(), error_number);
  }
  if (!is_synced) return {};
  const FileDescriptor directory(::open((path.parent_path() / ".").c_str(), O_DIRECTORY | O_CLOEXEC));
  if (::fsync(directory.get()) != 0) return make_system_error(ErrorCode::kIo, "sync the directory of", path.native());
  return {};
}

Result<Path> create_directory_tree(const Path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  Path canonical_path = error ? Path() : std::filesystem::canonical(path, error);
  if (error) return make_system_error(ErrorCode::kIo, "create directory", path.native(), error.value());
  return canonical_path;
}

bool is_present(const Path& path) { return ::access(path.c_str(), F_OK) == 0; }

}  // namespace strew
