// A cluster of 12 disks, so that every stripe is on all of them, whose stripes a test takes below 8 fragments.
#pragma once

#include "protocol/conversions.h"
#include "protocol/view_methods.h"
#include "tests/simulation/harness/stripe_corruptor.h"
#include "tests/simulation/session_fixture.h"

namespace strew {

inline constexpr FragmentSet kFirstFive{0b11111};
inline constexpr FragmentSet kAllData{0xff};
inline constexpr char kError = '!';

class LossTest : public SessionFixture {
 protected:
  LossTest() : SessionFixture({.machine_count = 12, .gateway_count = 1, .volume_count = 1}) {}

  char read_value(uint64_t block) { return read_block(0, block).value_or(kError); }
  std::string get_problems() { return cluster.call_api("GET", "/v1/status").value().at("problems").dump(); }

  void merge_index() {
    const std::unique_ptr<Session> session = open_session(get_gateway(0), 0).value();
    for (uint64_t block = 900; block < 1000; block += 2) {
      ASSERT_TRUE(get_gateway(0).run(session->write_zeros(block * kBlockBytes, kBlockBytes)));
    }
    ASSERT_TRUE(wait_for_event("checkpoint.merged"));
  }

  void corrupt_batches(RecordType type, BlockRange blocks = kAllBlocks, FragmentSet indexes = kFirstFive) {
    size_t corrupted_count = 0;
    for (const auto& [key, batch] : corruptor.get_batches()) {
      const auto is_match = [&](const Record& record) { return record.type == type && record.blocks.overlaps(blocks); };
      if (std::ranges::any_of(batch.slices.get_record_headers(), is_match)) {
        corrupted_count += corruptor.corrupt_batch(key, indexes);
      }
    }
    ASSERT_GT(corrupted_count, 0);
  }

  // Corrupts the stored chunks of volume0 whose first byte is, or is not, a letter that a test wrote.
  void corrupt_chunks(bool has_data, FragmentSet indexes = kFirstFive) {
    size_t corrupted_count = 0;
    for (const auto& [id, fragments] : corruptor.get_chunks()) {
      if ((corruptor.decrypt_fragment(id, 0).data()[0] >= 'a') == has_data)
        corrupted_count += corruptor.corrupt_chunk(id, indexes);
    }
    ASSERT_GT(corrupted_count, 0);
  }

  void report_corruption(const ChunkId& id) {
    wire::ReportDamageRequest request;
    request.add_reports()->set_position(id.position);
    *request.mutable_reports(0)->add_corrupt_chunks() = to_wire(id);
    ASSERT_TRUE(cluster.get_admin().run(cluster.get_admin_controller().call(kReportDamage, request)));
  }

  void restart_gateway() {
    const uint64_t decided_count = simulator.get_event_count("controller.journal_decided");
    crash_gateway(0);
    cluster.start_all();
    ASSERT_TRUE(simulator.run_until(
        [&] { return simulator.get_event_count("controller.journal_decided") > decided_count; }, 60s));
    simulator.run_for(1s);
  }

  void destroy_disks(std::initializer_list<size_t> node_indexes) {
    erase_nodes(node_indexes);
    cluster.start_all();
    remove_failed_disks();
  }

  nlohmann::json wait_for_loss() {
    nlohmann::json losses;
    for (int attempt = 0; attempt < 60 && losses.empty(); ++attempt) {
      simulator.run_for(1s);
      losses = cluster.call_api("GET", "/v1/losses").value_or(nlohmann::json::array());
    }
    return losses.empty() ? nlohmann::json::object() : losses.front();
  }

  void accept_loss() {
    ASSERT_TRUE(cluster.call_api("DELETE", "/v1/losses/volume0"));
    simulator.run_for(10s);
  }

  void expect_full_recovery() {
    EXPECT_TRUE(is_success(wait_for_health(cluster, "ok")));
    EXPECT_TRUE(is_success(cluster.wait_until([&] { return check_no_leaked_space(cluster); }, 120s)));
    EXPECT_TRUE(is_success(verify_chunks(cluster)));
  }

  StripeCorruptor corruptor{cluster};
};

}  // namespace strew
