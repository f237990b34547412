// `strew snapshot send`.
#include <unistd.h>

#include "cli/quantities.h"
#include "cli/transfer/remote_volume.h"
#include "cli/transfer/snapshot_stream.h"
#include "cli/transfer/transfer_commands.h"

namespace strew {

Result<> send_snapshot(const Config& config, const TransferOptions& options) {
  if (isatty(STDOUT_FILENO) != 0)
    return make_error(ErrorCode::kInvalidArgument, "the stream is binary: redirect it to a file or a pipe");
  RemoteVolume::Site site{config, options.gateway_name};
  ASSIGN_OR_RETURN(RemoteVolume volume, RemoteVolume::find(site, options.volume_name));
  const auto make_header = [&]() -> Result<StreamHeader> {
    ASSIGN_OR_RETURN(const Json snapshot, volume.get_snapshot(options.snapshot_name));
    ASSIGN_OR_RETURN(const Json base, options.base_name.empty() ? Json() : volume.get_snapshot(options.base_name));
    return StreamHeader{options.snapshot_name, get_text(snapshot, "origin"), get_count(snapshot, "size_bytes"),
                        options.base_name, get_text(base, "origin")};
  };
  ASSIGN_OR_RETURN(const StreamHeader header, make_header());
  if (!header.base_name.empty() && header.base_origin.empty()) {
    return make_error(ErrorCode::kConflict,
                      "the controllers report no origin of snapshot {}: upgrade them, or send without --from",
                      header.base_name);
  }
  ASSIGN_OR_RETURN(NbdClient client, volume.connect(options.snapshot_name, options.base_name));
  // The connection has resolved both names again.
  ASSIGN_OR_RETURN(const StreamHeader current, make_header());
  if (current.origin != header.origin || current.base_origin != header.base_origin)
    return make_error(ErrorCode::kConflict, "a snapshot of volume {} was replaced meanwhile", options.volume_name);

  SnapshotStreamWriter writer;
  ProgressPrinter progress;
  RETURN_IF_ERROR(writer.write_header(header));
  RETURN_IF_ERROR(client.read_extents([&](const ExtentBatch& batch) {
    progress.report(
        fmt::format("Sending at {} of {}", format_size(batch.front().offset), format_size(header.size_bytes)));
    return writer.write_batch(batch);
  }));
  return writer.write_end();
}

}  // namespace strew
