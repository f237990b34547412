// The one result type and the one table of error codes.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <expected>
#include <source_location>
#include <string>
#include <string_view>
#include <utility>

namespace strew {

// The values are part of the wire format.
enum class ErrorCode : uint8_t {
  kInvalidArgument = 1,
  kNotFound = 2,
  kAlreadyExists = 3,
  kUnauthenticated = 4,
  kUnavailable = 5,  // The peer is unreachable or not ready. The request may have taken effect.
  kTimeout = 6,      // The request may have taken effect, or may still do so.
  kIo = 7,           // A device failed.
  kCorrupt = 8,      // A checksum or format check failed.
  kNoSpace = 9,
  kFenced = 10,    // The lane or journal was taken over or retired.
  kConflict = 11,  // A precondition on stored state does not hold. Nothing was changed.
  kNotLeader = 12,
  kNotOwner = 13,     // This gateway does not serve the volume. Nothing was changed.
  kBusy = 14,         // A bounded queue is full. Nothing was changed.
  kTooFewHomes = 15,  // Fewer than 10 fragment homes are reachable. Retryable.
  kDataLoss = 16,
  kSessionEnded = 17,  // The client's connection must close without a reply.
  kClosed = 18,        // The peer closed the stream.
  kPermissionDenied = 19,
};

struct Error {
  ErrorCode code;
  std::string message;
};

template <typename T = void>
using Result = std::expected<T, Error>;

template <typename... Arguments>
std::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

template <typename T>
bool has_error(const Result<T>& result, ErrorCode code) {
  return !result && result.error().code == code;
}

[[noreturn]] void abort_on_violation(std::string_view condition,
                                     std::source_location location = std::source_location::current());

}  // namespace strew

// Aborts when an invariant is violated, in every build type. Never used on input from a peer, disk or user.
#define STREW_CHECK(condition) ((condition) ? void() : ::strew::abort_on_violation(#condition))

#define STREW_CONCATENATE_TOKENS(left, right) left##right
#define STREW_CONCATENATE(left, right) STREW_CONCATENATE_TOKENS(left, right)
#define STREW_PROPAGATE(keyword, name, ...) \
  auto name = (__VA_ARGS__);                \
  if (!name) keyword std::unexpected(std::move(name.error()))
#define STREW_RESULT_NAME STREW_CONCATENATE(strew_result_, __LINE__)

#define RETURN_IF_ERROR(...)                                 \
  do {                                                       \
    STREW_PROPAGATE(return, STREW_RESULT_NAME, __VA_ARGS__); \
  } while (false)
#define CO_RETURN_IF_ERROR(...)                                 \
  do {                                                          \
    STREW_PROPAGATE(co_return, STREW_RESULT_NAME, __VA_ARGS__); \
  } while (false)
#define ASSIGN_OR_RETURN(target, ...)                      \
  STREW_PROPAGATE(return, STREW_RESULT_NAME, __VA_ARGS__); \
  target = std::move(*STREW_RESULT_NAME)
#define CO_ASSIGN_OR_RETURN(target, ...)                      \
  STREW_PROPAGATE(co_return, STREW_RESULT_NAME, __VA_ARGS__); \
  target = std::move(*STREW_RESULT_NAME)
