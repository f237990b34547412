// A real event loop, a scratch directory and loopback ports for tests.
#pragma once

#include <gmock/gmock.h>
#include <netinet/in.h>

#include <filesystem>
#include <fstream>

#include "runtime/linux/linux_runtime.h"

namespace strew {

class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const std::string& parent = testing::TempDir()) : path_(parent + "/strew-test-XXXXXX") {
    STREW_CHECK(::mkdtemp(path_.data()) != nullptr);
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  std::string get_path(const std::string& name) const { return path_ + "/" + name; }

  std::string create_file(const std::string& name, uint64_t size_bytes) const {
    std::ofstream(get_path(name)).close();
    std::filesystem::resize_file(get_path(name), size_bytes);
    return get_path(name);
  }

 private:
  std::string path_;
};

// A loopback port that is bound without listening. No other test gets it, and a server with SO_REUSEADDR can use it.
class ReservedPort {
 public:
  ReservedPort() : socket_(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    const int enabled = 1;
    ::setsockopt(socket_.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    auto* generic_address = reinterpret_cast<sockaddr*>(&address);
    STREW_CHECK(::bind(socket_.get(), generic_address, size) == 0);
    STREW_CHECK(::getsockname(socket_.get(), generic_address, &size) == 0);
    port_ = ntohs(address.sin_port);
  }

  std::string get_address(std::string_view host = "127.0.0.1") const { return fmt::format("{}:{}", host, port_); }
  std::string get_url() const { return "http://" + get_address(); }

 private:
  FileDescriptor socket_;
  uint16_t port_ = 0;
};

template <typename T>
T get_value(Result<T> result) {
  if (!result) abort_on_violation(result.error().message);
  return std::move(*result);
}

class LinuxTest : public testing::Test {
 protected:
  template <typename T>
  T run(Task<T> task) {
    return runtime->run_until_complete(std::move(task));
  }

  void run_for(Duration duration) {
    run([](Duration remaining) -> Task<> { co_await sleep_for(remaining); }(duration));
  }

  TemporaryDirectory directory;
  std::unique_ptr<LinuxRuntime> runtime = get_value(LinuxRuntime::create("test"));
};

}  // namespace strew
