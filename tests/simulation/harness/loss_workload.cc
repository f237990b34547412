#include "tests/simulation/harness/loss_workload.h"

#include <boost/endian/conversion.hpp>

namespace strew {
namespace {

constexpr uint32_t kBlockMagic = 0xb10cda7a;
constexpr uint64_t kMaxWritesPerGroup = 6;
constexpr uint64_t kMaxSmallWriteBlocks = 8;
constexpr uint64_t kMaxLargeWriteBlocks = 140;
constexpr size_t kConcurrentReadCount = 64;

void fill_block(uint8_t* block, uint32_t tag) {
  for (size_t offset = 0; offset < kBlockBytes; offset += 8) {
    boost::endian::store_little_u32(block + offset, tag == 0 ? 0 : kBlockMagic);
    boost::endian::store_little_u32(block + offset + 4, tag);
  }
}

Task<Result<>> check_block(Session& session, ExpectedVolume& expected, uint64_t address) {
  ExpectedBlock& block = expected.blocks[address];
  const Result<BufferChain> data = co_await session.read(address * kBlockBytes, kBlockBytes);
  block.was_unreadable = !data;
  if (!data && block.may_be_lost) co_return {};
  if (!data) {
    co_return make_error(ErrorCode::kDataLoss, "intact block {} of {} with tag {} is unreadable: {}", address,
                         expected.volume.name, block.tag, data.error().message);
  }
  std::array<uint8_t, kBlockBytes> content{};
  fill_block(content.data(), block.tag);
  if (std::ranges::equal(flatten(*data), content)) co_return {};
  co_return make_error(ErrorCode::kCorrupt, "block {} of {} has tag {}, expected {}", address, expected.volume.name,
                       get_block_tag(flatten(*data).span()), block.tag);
}

Result<> run_requests(SimulatedProcess& gateway, std::vector<Task<Result<>>> requests) {
  for (const Result<>& result : gateway.run(await_all(std::move(requests)))) RETURN_IF_ERROR(result);
  return {};
}

}  // namespace

uint32_t get_block_tag(Bytes data) {
  if (data.size() < kBlockBytes || boost::endian::load_little_u32(data.data()) != kBlockMagic) return 0;
  return boost::endian::load_little_u32(data.data() + 4);
}

Result<> LossWorkload::start() {
  return cluster_.bring_up([this](SimulatedProcess& process, SessionProvider& sessions) -> Task<> {
    providers_[process.name] = &sessions;
    co_return;
  });
}

SimulatedProcess& LossWorkload::choose_gateway() {
  const size_t index = random_.generate_below(cluster_.get_settings().gateway_count);
  return cluster_.get_member(ClusterMember::Role::kGateway, index).process;
}

Result<std::unique_ptr<Session>> LossWorkload::open_session(SimulatedProcess& gateway, const TestVolume& volume) {
  return gateway.run(providers_.at(gateway.name)->open_session(volume.export_name));
}

Task<Result<>> LossWorkload::write_blocks(Session& session, ExpectedVolume& expected, BlockRange blocks) {
  const bool is_trim = random_.generate_bool(0.15);
  const Buffer data = Buffer::allocate(blocks.get_count() * kBlockBytes);
  for (uint64_t address = blocks.first; address < blocks.end; ++address) {
    expected.blocks[address] = {.tag = is_trim ? 0 : ++last_tag_};
    fill_block(data.data() + (address - blocks.first) * kBlockBytes, expected.blocks[address].tag);
  }
  const uint64_t offset = blocks.first * kBlockBytes;
  return is_trim ? session.write_zeros(offset, data.size()) : session.write(offset, data);
}

Result<> LossWorkload::write_randomly(ExpectedVolume& expected, size_t group_count) {
  SimulatedProcess& gateway = choose_gateway();
  ASSIGN_OR_RETURN(const std::unique_ptr<Session> session, open_session(gateway, expected.volume));
  for (size_t group = 0; group < group_count; ++group) {
    BlockSet written;
    std::vector<Task<Result<>>> writes;
    for (uint64_t count = random_.generate_between(1, kMaxWritesPerGroup); count > 0; --count) {
      const uint64_t block_count =
          random_.generate_between(1, random_.generate_bool(0.05) ? kMaxLargeWriteBlocks : kMaxSmallWriteBlocks);
      const uint64_t first = random_.generate_below(expected.blocks.size() - block_count + 1);
      if (written.overlaps({first, first + block_count})) continue;
      written.add({first, first + block_count});
      writes.push_back(write_blocks(*session, expected, {first, first + block_count}));
    }
    RETURN_IF_ERROR(run_requests(gateway, std::move(writes)));
    cluster_.get_simulator().run_for(random_.generate_below(60) * 1ms);
  }
  return {};
}

Result<> LossWorkload::check_content(ExpectedVolume& expected) {
  SimulatedProcess& gateway = choose_gateway();
  ASSIGN_OR_RETURN(const std::unique_ptr<Session> session, open_session(gateway, expected.volume));
  for (uint64_t address = 0; address < expected.blocks.size();) {
    std::vector<Task<Result<>>> reads;
    while (reads.size() < kConcurrentReadCount && address < expected.blocks.size()) {
      reads.push_back(check_block(*session, expected, address++));
    }
    RETURN_IF_ERROR(run_requests(gateway, std::move(reads)));
  }
  return {};
}

}  // namespace strew
