// One thread of the benchmark: the helper of the next thread, and the target of the previous one.
#pragma once

#include <deque>
#include <filesystem>

#include "chunk/codec/chunk_codec.h"
#include "runtime/linux/file_descriptor.h"
#include "runtime/tls/record_layer.h"

namespace strew {

// The stream repeats the 11 helpers' blocks of one full Clay chunk that has lost fragment 0.
struct RepairStream {
  static RepairStream create();

  DecodePlan plan;
  Buffer period;  // The blocks of each helper in turn.
};

// How the helpers' blocks are protected between the threads.
enum class Protection : uint8_t {
  kEncryption,  // TLS records, as for chunks in plaintext.
  kGmac,        // Integrity-only records, as for encrypted chunks.
  kTargetMac,   // The target computes a GMAC of the rebuilt fragment only, as with an AEAD at rest. Strew lacks this.
};

class RepairLoop {
 public:
  // stream outlives the object. The sockets are connected and do not block.
  RepairLoop(const RepairStream& stream, Protection protection, FileDescriptor input, FileDescriptor output);

  // Creates an unnamed file that is larger than the processor's caches.
  Result<> create_file(const std::filesystem::path& directory, size_t size_bytes, bool is_direct);
  // Returns the bytes that it has decoded from, or an error if a tag or a decoded block is wrong.
  Result<uint64_t> run_until(std::chrono::steady_clock::time_point end_time);

 private:
  // Both return whether they have moved a byte.
  Result<bool> send_step();
  Result<bool> receive_step();
  Result<bool> receive_unencrypted_step();
  Result<> finish_chunk();
  Result<> rebuild_fragment(const Buffer& helper_blocks);

  const RepairStream& stream_;
  Protection protection_;
  FileDescriptor input_;
  FileDescriptor output_;
  FileDescriptor file_;
  size_t source_bytes_ = 0;  // The first part of the file. Rebuilt fragments go to the rest.
  size_t fragment_slot_count_ = 0;

  RecordLayer sender_{TlsRole::kClient, {}, {}, UINT64_MAX};
  uint64_t read_offset_ = 0;
  BufferChain unsent_;

  RecordLayer receiver_{TlsRole::kServer, {}, {}, UINT64_MAX};
  ByteQueue received_records_;
  std::deque<Buffer> chunks_;  // The last is being received.
  size_t received_bytes_ = 0;  // Of that chunk.
  size_t record_begin_ = 0;    // The part of that chunk that is the content of the current integrity-only record.
  size_t record_end_ = 0;
  uint64_t rebuilt_count_ = 0;
};

}  // namespace strew
