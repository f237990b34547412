// `strew snapshot receive`. The catalog has the state of a receive (controller/volumes/receive_catalog.h), and this
// process only writes the stream between the start and the commit.
#include <unistd.h>

#include <algorithm>
#include <random>
#include <thread>

#include "cli/transfer/remote_volume.h"
#include "cli/transfer/snapshot_stream.h"
#include "cli/transfer/transfer_commands.h"
#include "cli/transfer/unrecorded_receive.h"
#include "protocol/receive_names.h"

namespace strew {
namespace {

constexpr Duration kCommitRetryDelay = 200ms;

std::string generate_receive_id() {
  std::random_device device;
  return fmt::format("{:08x}{:08x}", device(), device());
}

// A dirty block may have the same content, so the content is compared.
Result<bool> has_changed_since(RemoteVolume& volume, const std::string& base_name) {
  ASSIGN_OR_RETURN(NbdClient current, volume.connect(kUndoSnapshotName, base_name));
  ASSIGN_OR_RETURN(NbdClient original, volume.connect(base_name));
  const uint64_t base_size_bytes = original.get_size_bytes();
  const Result<> compared = current.read_extents([&](const ExtentBatch& batch) -> Result<> {
    for (const ContentExtent& extent : batch) {
      for (uint64_t start = 0; start < extent.size_bytes; start += kMaxDataExtentBytes) {
        const uint64_t offset = extent.offset + start;
        const uint64_t size_bytes = std::min(kMaxDataExtentBytes, extent.size_bytes - start);
        const uint64_t base_bytes = std::min(size_bytes, base_size_bytes - std::min(base_size_bytes, offset));
        ExtentBatch expected{{offset, base_bytes, std::string(base_bytes, '\0')}};
        RETURN_IF_ERROR(original.read(expected));
        std::string& data = expected.front().data;
        data.resize(size_bytes);
        if (extent.data.empty() ? data.find_first_not_of('\0') == std::string::npos : data == extent.data) continue;
        return make_error(ErrorCode::kConflict, "the content differs at offset {}", offset);
      }
    }
    return {};
  });
  if (has_error(compared, ErrorCode::kConflict)) return true;
  RETURN_IF_ERROR(compared);
  return false;
}

class SnapshotReceiver {
 public:
  SnapshotReceiver(const Config& config, const TransferOptions& options)
      : options_(options), name_(options.volume_name), site_{config, options.gateway_name} {}

  // Returns whether there was one.
  Result<bool> abort_any_receive();
  // Returns the name of the snapshot.
  Result<std::string> receive();

 private:
  Result<Json> send_abort(const Json& body) { return site_.api.call_for_volume("DELETE", "receives", name_, body); }
  // Both return the volume under its temporary name.
  Result<RemoteVolume> start_full();
  Result<RemoteVolume> start_increment(const RemoteVolume& volume, const std::string& base_name);
  Result<RemoteVolume> send_start(const std::string& path, Json body);
  Result<> write_stream(RemoteVolume& volume);
  Result<> commit(const RemoteVolume& volume);
  // Succeeds if the commit took effect although its reply was an error.
  Result<> abort_after_failure(const Error& error);

  const TransferOptions& options_;
  const std::string& name_;
  RemoteVolume::Site site_;
  const std::string id_ = generate_receive_id();
  SnapshotStreamReader reader_;
  StreamHeader header_;
  bool may_be_committed_ = false;
};

Result<bool> SnapshotReceiver::abort_any_receive() {
  RETURN_IF_ERROR(validate_receiving_name(name_));
  ASSIGN_OR_RETURN(const bool was_unrecorded, undo_unrecorded_receive(site_, name_));
  const Result<Json> reply = send_abort(Json::object());
  // Controllers of 0.3.0 lack the route, and have no record.
  if (has_error(reply, ErrorCode::kNotFound)) return was_unrecorded;
  RETURN_IF_ERROR(reply);
  return was_unrecorded || get_field(*reply, "was_interrupted") == true;
}

Result<RemoteVolume> SnapshotReceiver::send_start(const std::string& path, Json body) {
  body.update({{"id", id_},
               {"snapshot", header_.snapshot_name},
               {"origin", header_.origin},
               {"size_bytes", header_.size_bytes}});
  Result<Json> description = site_.api.call("POST", path, body);
  if (has_error(description, ErrorCode::kNotFound) && description.error().message.contains("has no route")) {
    return make_error(ErrorCode::kConflict,
                      "a receive needs newer controllers: finish the upgrade, and run `strew upgrade finalize`");
  }
  RETURN_IF_ERROR(description);
  return RemoteVolume(site_, std::move(*description));
}

Result<RemoteVolume> SnapshotReceiver::start_full() { return send_start("/v1/receives", {{"name", name_}}); }

Result<RemoteVolume> SnapshotReceiver::start_increment(const RemoteVolume& volume, const std::string& base_name) {
  ASSIGN_OR_RETURN(RemoteVolume staged, send_start("/v1/receives/" + volume.get_export_name(),
                                                   {{"name", name_}, {"base_origin", header_.base_origin}}));
  if (options_.force) return staged;
  ASSIGN_OR_RETURN(const bool has_changed, has_changed_since(staged, base_name));
  if (!has_changed) return staged;
  return make_error(ErrorCode::kConflict, "volume {} has changed since snapshot {}: --force discards the changes",
                    name_, base_name);
}

Result<> SnapshotReceiver::write_stream(RemoteVolume& volume) {
  ASSIGN_OR_RETURN(NbdClient client, volume.connect());
  return reader_.read_extents([&](const ExtentBatch& batch) { return client.write(batch); });
}

// A repetition is safe, and cheaper than sending the stream again.
Result<> SnapshotReceiver::commit(const RemoteVolume& volume) {
  may_be_committed_ = true;
  const std::string path = fmt::format("/v1/receives/{}/commit", volume.get_export_name());
  for (const auto deadline = std::chrono::steady_clock::now() + ApiClient::kOutageTimeout;;
       std::this_thread::sleep_for(kCommitRetryDelay)) {
    const Result<Json> reply = site_.api.call("POST", path, {{"id", id_}});
    if (reply) return {};
    if (!is_outcome_unknown(reply) || std::chrono::steady_clock::now() >= deadline)
      return std::unexpected(reply.error());
  }
}

Result<> SnapshotReceiver::abort_after_failure(const Error& error) {
  const Result<Json> aborted = send_abort({{"id", id_}});
  if (!aborted && !has_error(aborted, ErrorCode::kNotFound)) {
    return make_error(error.code, "{}: run the command again, or `strew snapshot receive {} --abort`", error.message,
                      name_);
  }
  if (may_be_committed_ && !header_.origin.empty()) {
    const Result<Json> snapshots = site_.api.call_for_volume("GET", "snapshots", name_);
    if (snapshots && find_snapshot_by(*snapshots, "origin", header_.origin) != nullptr) return {};
  }
  return std::unexpected(error);
}

Result<std::string> SnapshotReceiver::receive() {
  if (isatty(STDIN_FILENO) != 0)
    return make_error(ErrorCode::kInvalidArgument, "give the stream of `strew snapshot send` on standard input");
  ASSIGN_OR_RETURN(header_, reader_.read_header());
  RETURN_IF_ERROR(validate_name("snapshot", header_.snapshot_name));
  RETURN_IF_ERROR(abort_any_receive());
  ASSIGN_OR_RETURN(std::optional<RemoteVolume> volume, RemoteVolume::find_optional(site_, name_));
  ASSIGN_OR_RETURN(const Json snapshots, volume ? volume->list_snapshots() : Json::array());
  const Json* received = header_.origin.empty() ? nullptr : find_snapshot_by(snapshots, "origin", header_.origin);
  if (received != nullptr) {
    RETURN_IF_ERROR(reader_.read_extents([](const ExtentBatch&) -> Result<> { return {}; }));
    return get_text(*received, "name");
  }
  const bool is_full = header_.base_origin.empty();
  const Json* base = find_snapshot_by(snapshots, "origin", header_.base_origin);
  if (!is_full && base == nullptr) {
    return make_error(ErrorCode::kConflict, "volume {} does not have the stream's base, the source's snapshot {}",
                      name_, header_.base_name);
  }
  const auto store_stream = [&]() -> Result<> {
    ASSIGN_OR_RETURN(RemoteVolume staged, is_full ? start_full() : start_increment(*volume, get_text(*base, "name")));
    RETURN_IF_ERROR(write_stream(staged));
    return commit(staged);
  };
  if (const Result<> stored = store_stream(); !stored) RETURN_IF_ERROR(abort_after_failure(stored.error()));
  return header_.snapshot_name;
}

}  // namespace

Result<> receive_snapshot(const Config& config, const TransferOptions& options, OutputFormat format) {
  SnapshotReceiver receiver(config, options);
  if (options.should_abort) {
    ASSIGN_OR_RETURN(const bool was_interrupted, receiver.abort_any_receive());
    print_object(format, {{"volume", options.volume_name}, {"was_interrupted", was_interrupted}});
    return {};
  }
  ASSIGN_OR_RETURN(const std::string snapshot_name, receiver.receive());
  print_object(format, {{"volume", options.volume_name}, {"received", snapshot_name}});
  return {};
}

}  // namespace strew
