// Proves that the file of an import is a whole disk image, and that nothing writes to it.
//
// QEMU cannot: it calls every unknown format raw, reads zeros beyond the end of a file, and lets a reader of a raw file
// share it with a writer.
#pragma once

#include <sys/stat.h>

#include <string>

#include "runtime/linux/file_descriptor.h"

namespace strew {

// For an import without --format. detected_format is QEMU's guess, raw or qcow2.
Result<> check_detected_format(const std::string& path, const std::string& detected_format);

// Fails if a raw file ends within a sector. The error ends with remedy, for a file that is intact.
Result<> check_whole_sectors(const std::string& path, std::string_view remedy);

// Fails if a table or cluster of a qcow2 file ends beyond its file. data_path is its external data file, or else path.
Result<> check_qcow2_is_complete(const std::string& path, const std::string& data_path);

// While it exists, QEMU refuses to open the file for writing.
class ImageLock {
 public:
  // Fails if a QEMU has the file open for writing.
  static Result<ImageLock> acquire(const std::string& path);

  // Finds the writers that take no lock, such as a download.
  Result<> check_unchanged() const;

 private:
  std::string path_;
  FileDescriptor file_;
  struct stat status_{};
};

}  // namespace strew
