// Ownership of a file descriptor, and errno as an Error.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <system_error>
#include <utility>

#include "base/result.h"
#include "base/units.h"

namespace strew {

// The kernel releases the sockets and files of a killed process's ring asynchronously, so its successor retries binding
// and locking for this long.
inline constexpr Duration kReleaseTimeout = 2s;
inline constexpr Duration kReleasePollInterval = 5ms;

class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int number) : number_(number) {}
  FileDescriptor(FileDescriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_open()) ::close(number_);
  }

  int get() const { return number_; }
  bool is_open() const { return number_ >= 0; }

 private:
  int number_ = -1;
};

// The message is "cannot <action> <subject>: <description of error_number>".
inline std::unexpected<Error> make_system_error(ErrorCode code, std::string_view action, std::string_view subject,
                                                int error_number = errno) {
  return make_error(code, "cannot {} {}: {}", action, subject, std::system_category().message(error_number));
}

}  // namespace strew
