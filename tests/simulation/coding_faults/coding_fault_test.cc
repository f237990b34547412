// A cluster whose coding kernel computes wrong results. Clients may get errors, but never wrong data.
#include <random>

#include "erasure/clay_repair_kernel.h"
#include "erasure/self_test.h"
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

enum class KernelFault : uint8_t { kNone, kWrongCoefficient, kFlippedInput, kFlippedOutput };

KernelFault kernel_fault = KernelFault::kNone;

}  // namespace

using Operands = std::span<uint8_t*>;
void call_real_kernel(const uint8_t*, Operands, Operands, size_t) asm("__real_" KERNEL_SYMBOL);
void call_faulty_kernel(const uint8_t*, Operands, Operands, size_t) asm("__wrap_" KERNEL_SYMBOL);

void call_faulty_kernel(const uint8_t* coefficients, Operands inputs, Operands outputs, size_t size_bytes) {
  std::vector<uint8_t> matrix(coefficients, coefficients + inputs.size() * outputs.size());
  if (kernel_fault == KernelFault::kWrongCoefficient) matrix.back() ^= 4;
  if (kernel_fault == KernelFault::kFlippedInput) inputs.back()[size_bytes / 2] ^= 1;
  call_real_kernel(matrix.data(), inputs, outputs, size_bytes);
  if (kernel_fault == KernelFault::kFlippedOutput) outputs.front()[size_bytes / 2] ^= 1;
}

using Layers = std::span<const ClayRepairLayer>;
void call_real_repair(VectorExtension, const ClayRepairFactors&, Layers, size_t) asm("__real_" REPAIR_SYMBOL);
void call_faulty_repair(VectorExtension, const ClayRepairFactors&, Layers, size_t) asm("__wrap_" REPAIR_SYMBOL);

void call_faulty_repair(VectorExtension extension, const ClayRepairFactors& factors, Layers layers, size_t size_bytes) {
  ClayRepairFactors used_factors = factors;
  if (kernel_fault == KernelFault::kWrongCoefficient) used_factors.source_factors.back().back() ^= 4;
  if (kernel_fault == KernelFault::kFlippedInput) layers.back().sources.back()[size_bytes / 2] ^= 1;
  call_real_repair(extension, used_factors, layers, size_bytes);
  if (kernel_fault == KernelFault::kFlippedOutput) layers.front().outputs.front()[size_bytes / 2] ^= 1;
}

namespace {

constexpr size_t kDataBytes = 2 * kMiB;

ClusterSettings make_settings(Code code) {
  ClusterSettings settings{.machine_count = 13, .volume_count = 1};
  settings.gateway.chunk_client.code = code;
  settings.gateway.volume.chunk_blocks = 128;
  return settings;
}

class CodingFaultTest : public SessionFixture, public testing::WithParamInterface<std::tuple<Code, KernelFault>> {
 protected:
  CodingFaultTest() : SessionFixture(make_settings(std::get<Code>(GetParam()))) {
    std::ranges::generate(data, std::mt19937(1));
  }
  ~CodingFaultTest() override { kernel_fault = KernelFault::kNone; }

  void write_volume() {
    const auto session = open_session(get_gateway(0), 0).value();
    ASSERT_TRUE(is_success(get_gateway(0).run(session->write(0, Buffer::copy_from(data.span())))));
    simulator.run_for(30s);
  }

  void fail_disk(size_t node_index) {
    SimulatedCluster::get_disk(cluster.get_node(node_index), 0)
        .set_faults({.read_error_probability = 1, .write_error_probability = 1});
    simulator.run_for(5s);
  }

  // Fails the test on wrong data, and returns whether the read succeeded.
  bool read_volume() {
    const auto session = open_session(get_gateway(0), 0).value();
    const Result<BufferChain> result = get_gateway(0).run(session->read(0, kDataBytes));
    EXPECT_TRUE(!result || std::ranges::equal(flatten(*result), data));
    return result.has_value();
  }

  const Buffer data = Buffer::allocate(kDataBytes);
};

TEST_P(CodingFaultTest, FaultyDecoderReturnsAndStoresNothingWrong) {
  write_volume();
  kernel_fault = std::get<KernelFault>(GetParam());
  fail_disk(0);
  read_volume();
  EXPECT_GT(simulator.get_event_count("chunk.decode_check_failed"), 0);

  kernel_fault = KernelFault::kNone;
  ASSERT_TRUE(is_success(wait_for_health(cluster, "ok")));
  crash_nodes({1, 2, 3, 4});
  EXPECT_TRUE(read_volume());
}

TEST_P(CodingFaultTest, SelfTestDetectsTheFault) {
  EXPECT_TRUE(is_success(run_coding_self_test()));
  kernel_fault = std::get<KernelFault>(GetParam());
  EXPECT_TRUE(has_error(run_coding_self_test(), ErrorCode::kCorrupt));
}

using FlippedInputTest = CodingFaultTest;

INSTANTIATE_TEST_SUITE_P(Faults, FlippedInputTest,
                         testing::Combine(testing::Values(Code::kReedSolomon, Code::kClay),
                                          testing::Values(KernelFault::kFlippedInput)));

TEST_P(FlippedInputTest, WriterRefusesTheChunkWithoutANodesReply) {
  const auto session = open_session(get_gateway(0), 0).value();
  kernel_fault = std::get<KernelFault>(GetParam());
  EXPECT_FALSE(get_gateway(0).run(session->write(0, Buffer::copy_from(data.span()))).has_value());
  EXPECT_GT(simulator.get_event_count("chunk.encode_check_failed"), 0);
  EXPECT_EQ(simulator.get_event_count("chunk.write_attempt_failed"), 0);

  kernel_fault = KernelFault::kNone;
  write_volume();
  crash_nodes({1, 2, 3, 4});
  EXPECT_TRUE(read_volume());
}

using EncoderFaultTest = CodingFaultTest;

INSTANTIATE_TEST_SUITE_P(Faults, EncoderFaultTest,
                         testing::Combine(testing::Values(Code::kReedSolomon, Code::kClay),
                                          testing::Values(KernelFault::kWrongCoefficient,
                                                          KernelFault::kFlippedOutput)));

TEST_P(EncoderFaultTest, JournalParityOfAFaultyEncoderNeverBecomesData) {
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a')));
  kernel_fault = std::get<KernelFault>(GetParam());
  ASSERT_TRUE(is_success(write_blocks(0, 1, 'b')));
  kernel_fault = KernelFault::kNone;
  simulator.run_for(1s);
  crash_gateway(0);
  crash_nodes({0, 1, 2, 3});
  simulator.run_for(20s);
  EXPECT_EQ(read_block(1, 0), 'a');
  const auto session = open_session(get_gateway(1), 0).value();
  const Result<BufferChain> block = get_gateway(1).run(session->read(kBlockBytes, kBlockBytes));
  EXPECT_TRUE(!block || std::ranges::equal(flatten(*block), make_block('b')));
}

using FlippedOutputTest = CodingFaultTest;

INSTANTIATE_TEST_SUITE_P(Faults, FlippedOutputTest,
                         testing::Values(std::tuple(Code::kReedSolomon, KernelFault::kFlippedOutput)));

// Only the first parity slice is wrong. Whichever 8 slices arrive first, the takeover finds 8 right ones.
TEST_P(FlippedOutputTest, OneWrongParitySliceLosesNoJournalWrite) {
  for (uint64_t block = 0; block < kFragmentCount; ++block) {
    ASSERT_TRUE(is_success(write_blocks(0, 100, 'a')));
    kernel_fault = std::get<KernelFault>(GetParam());
    ASSERT_TRUE(is_success(write_blocks(0, block, 'b')));
    kernel_fault = KernelFault::kNone;
    crash_gateway(0);
    cluster.start_all();
    ASSERT_EQ(read_block(0, block), 'b');
  }
}

TEST_P(EncoderFaultTest, ParityOfAFaultyEncoderNeverBecomesData) {
  kernel_fault = std::get<KernelFault>(GetParam());
  write_volume();
  kernel_fault = KernelFault::kNone;
  fail_disk(0);
  crash_nodes({1, 2});
  read_volume();
  EXPECT_GT(simulator.get_event_count("chunk.decode_check_failed"), 0);
}

INSTANTIATE_TEST_SUITE_P(Faults, CodingFaultTest,
                         testing::Combine(testing::Values(Code::kReedSolomon, Code::kClay),
                                          testing::Values(KernelFault::kWrongCoefficient, KernelFault::kFlippedInput,
                                                          KernelFault::kFlippedOutput)));

}  // namespace
}  // namespace strew
