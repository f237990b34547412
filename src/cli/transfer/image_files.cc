// `strew volume import` and `export`, through qemu-img, qemu-nbd and nbdcopy.
//
// Invariant: a volume or file gets its name only when it is complete, and replaces none.
#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <ctime>

#include "base/scope_exit.h"
#include "cli/files.h"
#include "cli/transfer/image_source.h"
#include "cli/transfer/remote_volume.h"
#include "cli/transfer/transfer_commands.h"
#include "protocol/volume_name.h"

namespace strew {
namespace {

// Of `qemu-img check`, for clusters that are allocated and unused.
constexpr int kLeakedClustersExitCode = 3;

volatile std::sig_atomic_t is_interrupted = 0;

// From here on, the first SIGINT fails the running or the next program, so that the caller cleans up. A second one ends
// the process.
void defer_interrupt() {
  struct sigaction action = {};
  sigaction(SIGINT, nullptr, &action);
  if (action.sa_handler == SIG_IGN) return;
  action.sa_handler = [](int) { is_interrupted = 1; };
  action.sa_flags = static_cast<int>(SA_RESTART | SA_RESETHAND);
  sigaction(SIGINT, &action, nullptr);
}

// Returns the program's standard output.
Result<std::string> run_program(std::vector<std::string> arguments, int tolerated_exit_code = 0) {
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
  const FileDescriptor output(memfd_create("output", MFD_CLOEXEC));
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output.get(), STDOUT_FILENO);
  pid_t pid = 0;
  const int error_number = posix_spawnp(&pid, pointers[0], &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    return make_system_error(ErrorCode::kUnavailable, "run", arguments[0] + " (install qemu-utils and libnbd-bin)",
                             error_number);
  }
  // A terminal sends a later SIGINT to the program too.
  if (is_interrupted != 0) kill(pid, SIGINT);
  int status = -1;
  waitpid(pid, &status, 0);
  if (is_interrupted != 0) return make_error(ErrorCode::kUnavailable, "interrupted");
  if (status != 0 && status != W_EXITCODE(tolerated_exit_code, 0))
    return make_error(ErrorCode::kUnavailable, "{} failed", arguments[0]);
  return read_text_file(fmt::format("/dev/fd/{}", output.get()));
}

Result<> copy_content(const std::vector<std::string>& endpoints) {
  std::vector<std::string> arguments{"nbdcopy", "--destination-is-zero", "--flush"};
  if (isatty(STDERR_FILENO) != 0) arguments.emplace_back("--progress");
  arguments.emplace_back("--");
  arguments.insert(arguments.end(), endpoints.begin(), endpoints.end());
  RETURN_IF_ERROR(run_program(std::move(arguments)));
  return {};
}

// QEMU would read a relative path with a colon as a protocol.
std::string get_absolute_path(const std::string& path) {
  std::error_code ignored_error;
  return std::filesystem::absolute(path, ignored_error);
}

Result<> check_qcow2_chain(const std::string& path) {
  ASSIGN_OR_RETURN(const std::string text,
                   run_program({"qemu-img", "info", "--output=json", "--backing-chain", "-f", "qcow2", path}));
  for (const Json& image : Json::parse(text, nullptr, /*allow_exceptions=*/false)) {
    const std::string file_path = get_text(image, "filename");
    if (get_text(image, "format") == "raw")
      RETURN_IF_ERROR(check_whole_sectors(file_path, "pad it with `truncate --size %512`"));
    if (get_text(image, "format") != "qcow2") continue;
    const std::string data_path = get_text(get_field(get_field(image, "format-specific"), "data"), "data-file");
    RETURN_IF_ERROR(check_qcow2_is_complete(file_path, data_path.empty() ? file_path : data_path));
    if (run_program({"qemu-img", "check", "-f", "qcow2", file_path}, kLeakedClustersExitCode)) continue;
    return make_error(ErrorCode::kCorrupt,
                      "{} is truncated or damaged: copy it again, or after a crash of QEMU run `qemu-img check -r all`",
                      file_path);
  }
  return {};
}

// NFS, among others, has no RENAME_NOREPLACE. After a link, the caller removes source_path.
Result<> rename_without_replacing(const std::string& source_path, const std::string& path) {
  if (renameat2(AT_FDCWD, source_path.c_str(), AT_FDCWD, path.c_str(), RENAME_NOREPLACE) == 0) return {};
  if (errno == EINVAL && link(source_path.c_str(), path.c_str()) == 0) return {};
  return make_system_error(ErrorCode::kConflict, "create", path);
}

Result<Json> inspect_image(const std::string& path, const std::string& file_format) {
  std::vector<std::string> arguments{"qemu-img", "info", "--output=json", path};
  if (!file_format.empty()) arguments.insert(arguments.end(), {"-f", file_format});
  ASSIGN_OR_RETURN(const std::string text, run_program(std::move(arguments)));
  Json image = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  const std::string detected = get_text(image, "format");
  if (detected != "raw" && detected != "qcow2")
    return make_error(ErrorCode::kInvalidArgument, "{} has the format {}: convert it with qemu-img", path, detected);
  // The guest of a raw disk can write a qcow2 header that names any file of this host.
  const Json& details = get_field(get_field(image, "format-specific"), "data");
  if (file_format.empty() && (image.contains("backing-filename") || details.contains("data-file"))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} refers to another file: give --format qcow2 to read that too, or --format raw", path);
  }
  if (file_format.empty()) RETURN_IF_ERROR(check_detected_format(path, detected));
  if (detected == "qcow2") RETURN_IF_ERROR(check_qcow2_chain(path));
  return image;
}

Result<> write_image(RemoteVolume& volume, const std::string& snapshot_name, const std::string& path,
                     const std::string& file_format) {
  ASSIGN_OR_RETURN(const Json snapshot, volume.get_snapshot(snapshot_name));
  ASSIGN_OR_RETURN(const std::string uri, volume.get_uri(snapshot_name));
  std::string partial_path = path + ".partial-XXXXXX";
  if (!FileDescriptor(mkostemp(partial_path.data(), O_CLOEXEC)).is_open())
    return make_system_error(ErrorCode::kInvalidArgument, "create", path);
  const ScopeExit remove_partial([&] { unlink(partial_path.c_str()); });
  RETURN_IF_ERROR(
      run_program({"qemu-img", "create", "-f", file_format, partial_path, get_text(snapshot, "size_bytes")}));
  RETURN_IF_ERROR(copy_content({uri, "[", "qemu-nbd", "-f", file_format, partial_path, "]"}));
  RETURN_IF_ERROR(rename_without_replacing(partial_path, path));
  const FileDescriptor directory(open(Path(path).parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (fsync(directory.get()) != 0) return make_system_error(ErrorCode::kUnavailable, "sync the directory of", path);
  return {};
}

}  // namespace

Result<> import_volume(const Config& config, const TransferOptions& options, OutputFormat format) {
  RETURN_IF_ERROR(validate_name("volume", options.volume_name));
  RemoteVolume::Site site{config, options.gateway_name};
  if (RemoteVolume::find(site, options.volume_name))
    return make_error(ErrorCode::kConflict, "volume {} exists: choose a new name", options.volume_name);
  const std::string path = get_absolute_path(options.file_path);
  ASSIGN_OR_RETURN(const ImageLock lock, ImageLock::acquire(path));
  ASSIGN_OR_RETURN(const Json image, inspect_image(path, options.file_format));
  const uint64_t size_bytes = get_count(image, "virtual-size");  // QEMU rounds it up to whole sectors.
  defer_interrupt();
  const std::string scratch_name = fmt::format("import-{}-{}", std::time(nullptr), getpid());
  Result<RemoteVolume> created = RemoteVolume::create(site, scratch_name, size_bytes);
  if (is_outcome_unknown(created))
    (void)site.api.call_for_volume("DELETE", "volumes", scratch_name, {{"permanent", true}});
  ASSIGN_OR_RETURN(RemoteVolume volume, std::move(created));
  const auto fill_volume = [&]() -> Result<> {
    ASSIGN_OR_RETURN(const std::string uri, volume.get_uri());
    RETURN_IF_ERROR(copy_content({"[", "qemu-nbd", "--read-only", "-f", get_text(image, "format"), path, "]", uri}));
    return lock.check_unchanged();
  };
  Result<> result = fill_volume();
  if (result) {
    result = volume.rename(options.volume_name);
    if (is_outcome_unknown(result)) {
      return make_error(ErrorCode::kUnavailable, "{}: the content is in volume {} or {}", result.error().message,
                        scratch_name, options.volume_name);
    }
  }
  if (!result) {
    (void)volume.repeat_after_fences([&] { return volume.remove(/*is_permanent=*/true); });
    return result;
  }
  print_object(format, {{"imported", options.volume_name}, {"size_bytes", size_bytes}});
  return {};
}

Result<> export_volume(const Config& config, const TransferOptions& options, OutputFormat format) {
  if (options.file_path == "-")
    return make_error(ErrorCode::kInvalidArgument, "an image needs a file: `strew snapshot send` writes to a pipe");
  const std::string path = get_absolute_path(options.file_path);
  if (is_present(path)) return make_error(ErrorCode::kConflict, "{} exists: choose a new name", options.file_path);
  std::string file_format = options.file_format;
  if (file_format.empty()) file_format = path.ends_with(".qcow2") ? "qcow2" : "raw";
  const std::string volume_name = strip_snapshot_name(options.volume_name);
  RemoteVolume::Site site{config, options.gateway_name};
  ASSIGN_OR_RETURN(RemoteVolume volume, RemoteVolume::find(site, volume_name));
  defer_interrupt();
  if (volume_name != options.volume_name) {
    RETURN_IF_ERROR(write_image(volume, options.volume_name.substr(volume_name.size() + 1), path, file_format));
  } else {
    const std::string snapshot_name = fmt::format("export-{}-{}", std::time(nullptr), getpid());
    const Result<> created = volume.create_snapshot(snapshot_name);
    if (!is_outcome_unknown(created)) RETURN_IF_ERROR(created);
    const Result<> written = created ? write_image(volume, snapshot_name, path, file_format) : created;
    const Result<> deleted = volume.repeat_after_fences([&] { return volume.delete_snapshot(snapshot_name); });
    RETURN_IF_ERROR(written);
    if (!deleted && !has_error(deleted, ErrorCode::kNotFound)) {
      return make_error(deleted.error().code, "{} is complete, but snapshot {} may remain: {}", path, snapshot_name,
                        deleted.error().message);
    }
  }
  print_object(format, {{"exported", options.volume_name}, {"file", path}, {"format", file_format}});
  return {};
}

}  // namespace strew
