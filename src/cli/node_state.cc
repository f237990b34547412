#include "cli/node_state.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "runtime/linux/file_descriptor.h"

namespace strew {
namespace {

// No program can give a copy the change time of its original. Returns an empty string if the file is absent.
std::string read_file_stamp(const Path& path) {
  struct stat status = {};
  if (::stat(path.c_str(), &status) != 0) return "";
  return fmt::format("{} {}.{}\n", status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

class FileRegistrationCache final : public RegistrationCache {
 public:
  FileRegistrationCache(Path directory, std::string boot_id)
      : directory_(std::move(directory)), boot_id_(std::move(boot_id)) {}

  Result<> store_entry(Bytes disk_uuid, const std::string& entry) override {
    const Path path = get_entry_path(disk_uuid);
    if (write_text_file(path, boot_id_ + entry, Durability::kVolatile) &&
        write_text_file(get_entry_path(disk_uuid, ".stamp"), read_file_stamp(path), Durability::kVolatile)) {
      return {};
    }
    if (::unlink(path.c_str()) == 0 || !is_present(path)) return {};
    return make_system_error(ErrorCode::kUnavailable, "replace or remove", path.native());
  }

  std::string load_entry(Bytes disk_uuid) override {
    const Path path = get_entry_path(disk_uuid);
    if (read_text_file(get_entry_path(disk_uuid, ".stamp")).value_or("") != read_file_stamp(path)) return "";
    const std::string content = read_text_file(path).value_or("");
    return content.starts_with(boot_id_) ? content.substr(boot_id_.size()) : "";
  }

  // The space is allocated first, so that no store can fail.
  Result<std::shared_ptr<LastSlice>> map_last_slice(Bytes disk_uuid) override {
    const Path path = get_entry_path(disk_uuid, ".slice");
    const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
    void* memory = MAP_FAILED;
    if (file.is_open() && ::fallocate(file.get(), 0, 0, sizeof(LastSlice)) == 0) {
      memory = ::mmap(nullptr, sizeof(LastSlice), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    }
    if (memory == MAP_FAILED) return make_system_error(ErrorCode::kUnavailable, "map", path.native());
    return std::shared_ptr<LastSlice>(static_cast<LastSlice*>(memory),
                                      [](LastSlice* slice) { ::munmap(slice, sizeof(LastSlice)); });
  }

 private:
  Path get_entry_path(Bytes disk_uuid, std::string_view suffix = "") const {
    return directory_ / fmt::format("{:02x}{}", fmt::join(disk_uuid, ""), suffix);
  }

  Path directory_;
  std::string boot_id_;
};

}  // namespace

Result<std::shared_ptr<RegistrationCache>> open_registration_cache(const Path& runtime_directory) {
  ASSIGN_OR_RETURN(Path directory, create_directory_tree(runtime_directory));
  ASSIGN_OR_RETURN(std::string boot_id, read_text_file("/proc/sys/kernel/random/boot_id"));
  return std::make_shared<FileRegistrationCache>(std::move(directory), std::move(boot_id));
}

}  // namespace strew
