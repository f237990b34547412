// The commands that copy content into and out of a cluster. docs/second-site.md describes them.
#pragma once

#include "cli/config.h"
#include "cli/output.h"

namespace strew {

struct TransferOptions {
  std::string volume_name;
  std::string snapshot_name;
  std::string base_name;
  std::string gateway_name;
  std::string file_path;
  std::string file_format;  // "raw" or "qcow2". If empty, the content or the extension decides.
  bool force = false;
  bool should_abort = false;
};

// snapshot_sender.cc
Result<> send_snapshot(const Config& config, const TransferOptions& options);
// snapshot_receiver.cc
Result<> receive_snapshot(const Config& config, const TransferOptions& options, OutputFormat format);
// image_files.cc
Result<> import_volume(const Config& config, const TransferOptions& options, OutputFormat format);
Result<> export_volume(const Config& config, const TransferOptions& options, OutputFormat format);

}  // namespace strew
