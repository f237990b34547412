// `strew snapshot receive` (journal/design/second-site.md).
//
// Invariant: a volume has partly received content only under its staging or scratch name. A scratch volume can always
// be deleted. A staged one is written only while it has an undo snapshot, whose origin names the snapshot that
// completes it. So the catalog tells how to end any receive.
#include <unistd.h>

#include <algorithm>

#include "cli/transfer/remote_volume.h"
#include "cli/transfer/snapshot_stream.h"
#include "cli/transfer/transfer_commands.h"
#include "protocol/volume_name.h"

namespace strew {
namespace {

constexpr char kStagingSuffix[] = ".receiving";
// For a full stream. A volume cannot shrink, so data beyond its size also waits there until the stream has proved
// whole.
constexpr char kScratchSuffix[] = ".receiving.new";
constexpr char kUndoSnapshotName[] = "before-receive";
constexpr std::string_view kUndoOriginPrefix = "undo:";

const Json* find_snapshot_by(const Json& snapshots, const char* field_name, const std::string& value) {
  const auto match =
      std::ranges::find(snapshots, value, [&](const Json& entry) { return get_text(entry, field_name); });
  return match == snapshots.end() ? nullptr : &*match;
}

Result<std::optional<RemoteVolume>> find_optional_volume(RemoteVolume::Site& site, const std::string& name) {
  Result<RemoteVolume> volume = RemoteVolume::find(site, name);
  if (has_error(volume, ErrorCode::kNotFound)) return std::nullopt;
  return volume;
}

// Moves the part of batch from size_bytes on into the returned batch.
ExtentBatch split_batch(ExtentBatch& batch, uint64_t size_bytes) {
  ExtentBatch beyond;
  for (ContentExtent& extent : batch) {
    const uint64_t kept_bytes = std::min(extent.size_bytes, size_bytes - std::min(size_bytes, extent.offset));
    if (kept_bytes == extent.size_bytes || extent.data.empty()) {
      extent.size_bytes = kept_bytes;
      continue;
    }
    beyond.push_back({extent.offset + kept_bytes, extent.size_bytes - kept_bytes, extent.data.substr(kept_bytes)});
    extent.data.resize(extent.size_bytes = kept_bytes);
  }
  std::erase_if(batch, [](const ContentExtent& extent) { return extent.size_bytes == 0; });
  return beyond;
}

class SnapshotReceiver {
 public:
  SnapshotReceiver(const Config& config, const TransferOptions& options)
      : options_(options), site_{config, options.gateway_name} {}

  // Returns whether there was one.
  Result<bool> end_interrupted_receive();
  // Returns the name of the snapshot.
  Result<std::string> receive();

 private:
  Result<> end_staging(RemoteVolume& volume);
  Result<> receive_full();
  Result<> receive_incremental(RemoteVolume& volume, const Json& base);
  Result<> apply_increment(RemoteVolume& volume, const Json& base);
  Result<> check_unchanged(RemoteVolume& volume, const Json& base);
  Result<> write_with_growth(RemoteVolume& volume, RemoteVolume& growth);
  Result<> write_stream(RemoteVolume& volume);

  const TransferOptions& options_;
  RemoteVolume::Site site_;
  const std::string staging_name_ = options_.volume_name + kStagingSuffix;
  const std::string scratch_name_ = options_.volume_name + kScratchSuffix;
  SnapshotStreamReader reader_;
  StreamHeader header_;
};

Result<> SnapshotReceiver::end_staging(RemoteVolume& volume) {
  ASSIGN_OR_RETURN(const Json snapshots, volume.list_snapshots());
  const Json* undo = find_snapshot_by(snapshots, "name", kUndoSnapshotName);
  const std::string origin = undo == nullptr ? "" : get_text(*undo, "origin");
  if (origin.starts_with(kUndoOriginPrefix)) {
    if (find_snapshot_by(snapshots, "origin", origin.substr(kUndoOriginPrefix.size())) == nullptr)
      RETURN_IF_ERROR(volume.roll_back(kUndoSnapshotName));
    RETURN_IF_ERROR(volume.delete_snapshot(kUndoSnapshotName));
  }
  return volume.rename(options_.volume_name);
}

Result<bool> SnapshotReceiver::end_interrupted_receive() {
  RETURN_IF_ERROR(validate_name("volume", options_.volume_name));
  if (scratch_name_.size() > kMaxVolumeNameBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the name of a volume that receives has at most {} characters",
                      kMaxVolumeNameBytes - (scratch_name_.size() - options_.volume_name.size()));
  }
  ASSIGN_OR_RETURN(std::optional<RemoteVolume> scratch, find_optional_volume(site_, scratch_name_));
  // Until the fence, another process may complete it and give it its final name.
  if (scratch) RETURN_IF_ERROR(scratch->fence());
  // It goes to the trash, in case a user has chosen this name.
  if (scratch && scratch->get_name() == scratch_name_) RETURN_IF_ERROR(scratch->remove(/*is_permanent=*/false));
  ASSIGN_OR_RETURN(std::optional<RemoteVolume> volume, find_optional_volume(site_, staging_name_));
  if (!volume) return scratch.has_value();
  RETURN_IF_ERROR(volume->fence());  // The other process may still run.
  RETURN_IF_ERROR(end_staging(*volume));
  return true;
}

Result<> SnapshotReceiver::write_stream(RemoteVolume& volume) {
  ASSIGN_OR_RETURN(NbdClient client, volume.connect());
  return reader_.read_extents([&](const ExtentBatch& batch) { return client.write(batch); });
}

Result<> SnapshotReceiver::receive_full() {
  ASSIGN_OR_RETURN(RemoteVolume volume, RemoteVolume::create(site_, scratch_name_, header_.size_bytes));
  Result<> result = write_stream(volume);
  if (result) result = volume.create_snapshot(header_.snapshot_name, header_.origin);
  if (result) return volume.rename(options_.volume_name);
  (void)volume.remove(/*is_permanent=*/true);
  return result;
}

// A dirty block may have the same content, so the content is compared.
Result<> SnapshotReceiver::check_unchanged(RemoteVolume& volume, const Json& base) {
  const std::string base_name = get_text(base, "name");
  ASSIGN_OR_RETURN(NbdClient current, volume.connect(kUndoSnapshotName, base_name));
  ASSIGN_OR_RETURN(NbdClient original, volume.connect(base_name));
  return current.read_extents([&](const ExtentBatch& batch) -> Result<> {
    for (const ContentExtent& extent : batch) {
      for (uint64_t start = 0; start < extent.size_bytes; start += kMaxDataExtentBytes) {
        const uint64_t size_bytes = std::min(kMaxDataExtentBytes, extent.size_bytes - start);
        ExtentBatch expected{{extent.offset + start, size_bytes, std::string(size_bytes, '\0')}};
        split_batch(expected, original.get_size_bytes());
        RETURN_IF_ERROR(original.read(expected));
        std::string data = expected.empty() ? "" : std::move(expected.front().data);
        data.resize(size_bytes);
        if (extent.data.empty() ? data.find_first_not_of('\0') == std::string::npos : data == extent.data) continue;
        return make_error(ErrorCode::kConflict, "volume {} has changed since snapshot {}: --force discards the changes",
                          options_.volume_name, base_name);
      }
    }
    return {};
  });
}

Result<> SnapshotReceiver::write_with_growth(RemoteVolume& volume, RemoteVolume& growth) {
  const uint64_t old_size_bytes = volume.get_size_bytes();
  ASSIGN_OR_RETURN(NbdClient client, volume.connect());
  ASSIGN_OR_RETURN(NbdClient growth_client, growth.connect());
  RETURN_IF_ERROR(reader_.read_extents([&](ExtentBatch batch) -> Result<> {
    RETURN_IF_ERROR(growth_client.write(split_batch(batch, old_size_bytes)));
    return client.write(batch);
  }));
  RETURN_IF_ERROR(volume.resize(header_.size_bytes));
  ASSIGN_OR_RETURN(client, volume.connect());  // A connection keeps the size of its handshake.
  // The first allocated block may begin before old_size_bytes.
  return growth_client.read_extents(
      [&](ExtentBatch batch) { return client.write(split_batch(batch, old_size_bytes)); });
}

Result<> SnapshotReceiver::apply_increment(RemoteVolume& volume, const Json& base) {
  // No client that knows the URI can write after the undo snapshot, or read partial content.
  RETURN_IF_ERROR(volume.fence());
  RETURN_IF_ERROR(volume.create_snapshot(kUndoSnapshotName, std::string(kUndoOriginPrefix) + header_.origin));
  if (!options_.force) RETURN_IF_ERROR(check_unchanged(volume, base));
  RETURN_IF_ERROR(volume.roll_back(get_text(base, "name")));
  if (volume.get_size_bytes() == header_.size_bytes) return write_stream(volume);
  ASSIGN_OR_RETURN(RemoteVolume growth, RemoteVolume::create(site_, scratch_name_, header_.size_bytes));
  const Result<> written = write_with_growth(volume, growth);
  const Result<> removed = growth.remove(/*is_permanent=*/true);
  return written ? removed : written;
}

Result<> SnapshotReceiver::receive_incremental(RemoteVolume& volume, const Json& base) {
  RETURN_IF_ERROR(volume.check_unused());
  RETURN_IF_ERROR(volume.rename(staging_name_));
  Result<> result = apply_increment(volume, base);
  if (result) result = volume.create_snapshot(header_.snapshot_name, header_.origin);
  const Result<> ended = end_staging(volume);
  if (ended) return result;
  return make_error(ended.error().code, "{}: run the command again, or `strew snapshot receive {} --abort`",
                    (result ? ended : result).error().message, options_.volume_name);
}

Result<std::string> SnapshotReceiver::receive() {
  if (isatty(STDIN_FILENO) != 0)
    return make_error(ErrorCode::kInvalidArgument, "give the stream of `strew snapshot send` on standard input");
  ASSIGN_OR_RETURN(header_, reader_.read_header());
  RETURN_IF_ERROR(validate_name("snapshot", header_.snapshot_name));
  RETURN_IF_ERROR(end_interrupted_receive());
  const std::string& name = options_.volume_name;
  ASSIGN_OR_RETURN(std::optional<RemoteVolume> volume, find_optional_volume(site_, name));
  ASSIGN_OR_RETURN(const Json snapshots, volume ? volume->list_snapshots() : Json::array());
  if (const Json* received = find_snapshot_by(snapshots, "origin", header_.origin)) {
    RETURN_IF_ERROR(reader_.read_extents([](const ExtentBatch&) -> Result<> { return {}; }));
    return get_text(*received, "name");
  }
  const Json* base = find_snapshot_by(snapshots, "origin", header_.base_origin);
  if (header_.base_origin.empty()) {
    if (volume)
      return make_error(ErrorCode::kConflict, "volume {} exists: send with --from, or choose a new name", name);
    RETURN_IF_ERROR(receive_full());
  } else if (base == nullptr) {
    return make_error(ErrorCode::kConflict, "volume {} does not have the stream's base, the source's snapshot {}", name,
                      header_.base_name);
  } else if (header_.snapshot_name == kUndoSnapshotName ||
             find_snapshot_by(snapshots, "name", kUndoSnapshotName) != nullptr) {
    return make_error(ErrorCode::kConflict, "a receive needs the snapshot name {} for itself", kUndoSnapshotName);
  } else if (find_snapshot_by(snapshots, "name", header_.snapshot_name) != nullptr) {
    return make_error(ErrorCode::kConflict, "volume {} has another snapshot named {}", name, header_.snapshot_name);
  } else if (volume->get_size_bytes() > header_.size_bytes) {
    return make_error(ErrorCode::kConflict, "volume {} is larger than the stream's snapshot: resize the source to {}",
                      name, volume->get_size_bytes());
  } else {
    RETURN_IF_ERROR(receive_incremental(*volume, *base));
  }
  return header_.snapshot_name;
}

}  // namespace

Result<> receive_snapshot(const Config& config, const TransferOptions& options, OutputFormat format) {
  SnapshotReceiver receiver(config, options);
  if (options.should_abort) {
    ASSIGN_OR_RETURN(const bool was_interrupted, receiver.end_interrupted_receive());
    print_object(format, {{"volume", options.volume_name}, {"was_interrupted", was_interrupted}});
    return {};
  }
  ASSIGN_OR_RETURN(const std::string snapshot_name, receiver.receive());
  print_object(format, {{"volume", options.volume_name}, {"received", snapshot_name}});
  return {};
}

}  // namespace strew
