#include "node/sweep_batch.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "runtime/simulator/simulator.h"

namespace strew {
namespace {

SweepBatch make_batch(const std::string& deltas) {
  wire::GetSweepRecordsResponse page;
  wire::SweepRecord& record = *page.add_records();
  record.set_volume(1);
  record.set_watermark(UINT32_MAX);
  record.set_live_serial_deltas(deltas);
  SweepBatch batch;
  Simulator simulator(1);
  simulator.add_process("node").run(batch.add_page(page));
  return batch;
}

TEST(SweepBatchTest, ExactlyTheUnlistedSerialsAreGarbage) {
  std::mt19937 random(1);
  std::set<uint32_t> live_serials{0};
  std::string deltas(1, 0);
  for (size_t count = 0; count < 1000; ++count) {
    const uint32_t delta = 1 + random() % (count % 10 == 0 ? 300 : 3);
    live_serials.insert(*live_serials.rbegin() + delta);
    if (delta >= 128) deltas.push_back(static_cast<char>(delta % 128 + 128));
    deltas.push_back(static_cast<char>(delta >= 128 ? delta / 128 : delta));
  }
  const SweepBatch batch = make_batch(deltas);
  for (uint32_t serial = 0; serial < *live_serials.rbegin() + 10; ++serial) {
    ASSERT_EQ(batch.is_garbage({.volume = VolumeId{1}, .sequence = serial}), !live_serials.contains(serial)) << serial;
  }
}

TEST(SweepBatchTest, TruncatedOrOverflowingRecordDeletesNothing) {
  EXPECT_TRUE(make_batch("\x01\x80").is_empty());
  EXPECT_TRUE(make_batch("\x01" + std::string(9, '\xff') + "\x01").is_empty());
}

}  // namespace
}  // namespace strew
