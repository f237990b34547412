// Records that OpenSSL does not produce.
#include "runtime/tls/record_layer.h"

#include <gmock/gmock.h>

#include "tests/unit/runtime/tls/raw_record.h"

namespace strew {
namespace {

using testing::HasSubstr;
using Plaintext = std::vector<uint8_t>;

constexpr Secret kSecret{4, 5, 6};

struct RecordReceiver {
  explicit RecordReceiver(TlsRole role = TlsRole::kServer) : layer(role, kSecret, kSecret, 100) {}

  std::string receive_records(const std::vector<Plaintext>& records) {
    for (const Plaintext& plaintext : records) input.append(encrypt_raw_record(sender_key, plaintext));
    return std::string(to_string_view(Bytes(destination).first(layer.decrypt(input, destination))));
  }
  std::string get_error_message() const { return layer.get_failure().value_or(Error{}).message; }

  TrafficKey sender_key{kSecret};
  RecordLayer layer;
  ByteQueue input;
  std::array<uint8_t, 3> destination{};
};

TEST(RecordLayerTest, MalformedRecordsEndTheStreamWithTheirCause) {
  const std::vector<std::pair<std::vector<Plaintext>, std::string>> cases = {
      {{Plaintext()}, "a record has 21 bytes"},
      {{Plaintext(RecordLayer::kMaxContentBytes + 2, 23)}, "a record has 16407 bytes"},
      {{{0, 0, 0, 0, 0}}, "content type 0"},
      {{{1, 20}}, "content type 20"},
      {{{22}}, "content type 22 and 0 bytes"},
      {{{1, 21}}, "an alert has 1 bytes"},
      {{{1, 40, 21}}, "alert 40"},
      {{{24, 0, 0, 1, 2, 22}}, "a KeyUpdate has value 2"},
      {{{24, 0, 0, 2, 0, 0, 22}}, "type 24 and 2 bytes"},
      {{{24, 0, 0, 1, 0, 24, 22}}, "does not end its record"},
      {{{24, 0, 22}, {'a', 23}}, "content type 23"},
      {{{24, 0, 22}, {1, 0, 21}}, "content type 21"},
      {{{4, 0, 0, 1, 0, 22}}, "type 4 and 1 bytes"},
      {{{1, 0, 0, 1, 0, 22}}, "type 1 and 1 bytes"}};
  for (const auto& [records, expected_message] : cases) {
    RecordReceiver receiver;
    EXPECT_EQ(receiver.receive_records(records), "");
    EXPECT_EQ(receiver.receive_records({{'a', 23}}), "");
    EXPECT_THAT(receiver.get_error_message(), HasSubstr(expected_message));
  }
}

TEST(RecordLayerTest, KeyUpdateMaySpanRecords) {
  RecordReceiver receiver;
  EXPECT_EQ(receiver.receive_records({{24, 0, 22}, {0, 1, 22, 0, 0}, {0, 22}}), "");
  receiver.sender_key.update_secret();
  EXPECT_EQ(receiver.receive_records({{'a', 23}}), "a");
}

TEST(RecordLayerTest, ClientSkipsTicketsEmptyRecordsAndUserCanceled) {
  RecordReceiver receiver(TlsRole::kClient);
  EXPECT_EQ(receiver.receive_records({{4, 0, 0, 3, 9, 22}, {9, 9, 4, 0, 0, 1, 9, 22}, {23}, {1, 90, 21}, {'a', 23}}),
            "a");
  EXPECT_EQ(receiver.get_error_message(), "");
}

TEST(RecordLayerTest, ForgedRecordLeavesNoPlaintextInTheDestination) {
  RecordReceiver receiver;
  const Buffer record = encrypt_raw_record(receiver.sender_key, Plaintext{'a', 'b', 'c', 'd', 23});
  record.span().back() ^= 1;
  receiver.input.append(record);
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(receiver.receive_records({}), "");
    EXPECT_THAT(receiver.destination, testing::Each(0));
  }
}

}  // namespace
}  // namespace strew
