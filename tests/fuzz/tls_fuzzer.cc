// The TLS record layer. The first section's kind selects the role, and its content the sizes of the input segments and
// of the destinations. Each other section is the plaintext of an authentic record, or raw bytes. What is delivered must
// be the application data of the authentic records before the first raw byte: all of it, unless the layer has failed.
#include "tests/fuzz/fuzz_target.h"
#include "tests/unit/runtime/tls/raw_record.h"

namespace strew {
namespace {

constexpr Secret kSecret{7};
constexpr uint8_t kIsRaw = 1;
constexpr uint8_t kUpdatesKey = 2;  // After the record.
constexpr uint8_t kIsPadded = 4;    // To the largest size.

struct RecordStream {
  std::string ciphertext;
  std::string application_data;
};

RecordStream encrypt_sections(std::span<const InputSection> sections) {
  RecordStream stream;
  TrafficKey key(kSecret);
  bool is_authentic = true;
  for (auto [kind, content] : sections) {
    if ((kind & kIsRaw) != 0) {
      is_authentic &= content.empty();
      stream.ciphertext += content;
      continue;
    }
    if ((kind & kIsPadded) != 0) content.resize(RecordLayer::kMaxContentBytes + 1);
    stream.ciphertext += to_string_view(encrypt_raw_record(key, to_bytes(content)).span());
    if ((kind & kUpdatesKey) != 0) key.update_secret();
    const size_t type_index = content.find_last_not_of('\0');
    if (is_authentic && type_index != std::string::npos && content[type_index] == '\x17') {
      stream.application_data += content.substr(0, type_index);
    }
  }
  return stream;
}

}  // namespace

std::vector<FuzzInput> make_seed_inputs() {
  using std::string_literals::operator""s;
  return {
      {{0, "\x01\x40"}, {0, "data\x17"}, {kUpdatesKey, "\x18\0\0\1\1\x16"s}, {kIsPadded, "more\x17"}, {0, "\1\0\x15"s}},
      {{1, "\x05"}, {0, "\4\0\0\2t\x16"s}, {0, "t\x16\0"s}, {0, "data\x17"}, {kIsRaw, "\x17\3\3\0\x11"s}, {0, "\x17"}}};
}

void run_fuzz_input(const FuzzInput& input) {
  const Bytes sizes = to_bytes(input.front().content);
  auto draw_size = [&, index = size_t{0}]() mutable -> size_t {
    const size_t root = sizes.empty() ? 255 : sizes[index++ % sizes.size()];
    return 1 + root * root;
  };
  const RecordStream stream = encrypt_sections(std::span(input).subspan(1));
  RecordLayer layer(input.front().kind % 2 == 0 ? TlsRole::kServer : TlsRole::kClient, kSecret, kSecret, 1);
  ByteQueue queue;
  std::string delivered;
  for (Bytes remaining = to_bytes(stream.ciphertext); !remaining.empty() && !layer.get_failure();) {
    const Bytes segment = remaining.first(std::min(draw_size() + remaining.size() / 64, remaining.size()));
    remaining = remaining.subspan(segment.size());
    queue.append(Buffer::copy_from(segment));
    for (size_t size = 1; size > 0;) {
      const Buffer destination = Buffer::allocate(draw_size());
      size = layer.decrypt(queue, destination.span());
      delivered += to_string_view(destination.span().first(size));
    }
    STREW_CHECK(layer.get_failure() || queue.size() < RecordLayer::kMaxRecordBytes);
  }
  STREW_CHECK(layer.get_failure() ? stream.application_data.starts_with(delivered)
                                  : stream.application_data == delivered);
}

}  // namespace strew
