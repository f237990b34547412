// Opens a disk image that the input describes: the superblock, the catalog's regions and a lane segment, each with
// valid checksums, and then raw damage. A disk that opens is read, written and opened again.
#include "node/disk.h"
#include "node/disk/commit_format.h"
#include "protocol/conversions.h"
#include "runtime/simulator/simulator.h"
#include "tests/fuzz/catalog_seed.h"

namespace strew {
namespace {

// The first four append a commit to that region. A region's nonce is its kind plus one.
enum SectionKind : uint8_t { kFirstLog, kSecondLog, kCheckpoint, kSegment, kSuperblock, kDamage, kKindCount };
static_assert(kSegment + 1 == kSeedSegmentNonce);
constexpr char kDiskPath[] = "/disk";

Superblock make_superblock() {
  return {.sector_count = kMinDiskBytes / kSectorBytes,
          .checkpoint = {.nonce = kCheckpoint + 1},
          .logs = {{{.nonce = kFirstLog + 1}, {.nonce = kSecondLog + 1}}}};
}

void write_image(const FuzzInput& input, SimulatedDisk& disk) {
  const DiskAreas areas = get_seed_areas();
  const std::array regions = {areas.logs[0], areas.logs[1], areas.checkpoints[0], areas.data};
  std::array<uint64_t, regions.size()> end_sectors{};
  const auto write_superblock = [&](const Superblock& superblock, size_t copy_index) {
    disk.write_bytes(kSuperblockSectors[copy_index] * kSectorBytes, encode_superblock(superblock).span());
  };
  write_superblock(make_superblock(), 0);
  write_superblock(make_superblock(), 1);
  for (const InputSection& section : input) {
    const Bytes content = to_bytes(section.content);
    const size_t kind = section.kind % kKindCount;
    ByteReader reader(content);
    if (kind == kSuperblock) {
      write_superblock(reader.read<Superblock>(), section.kind / kKindCount % 2);
    } else if (kind == kDamage) {
      const DiskExtent region =
          section.kind / kKindCount < regions.size() ? regions[section.kind / kKindCount] : DiskExtent{};
      const uint64_t offset = region.first_sector * kSectorBytes + reader.read<uint16_t>();
      if (!reader.is_at_end()) disk.write_bytes(offset, content.subspan(reader.get_offset()));
    } else {
      const Buffer sectors = encode_commit({kind + 1, end_sectors[kind]}, section.kind, {&content, 1});
      disk.write_bytes((regions[kind].first_sector + end_sectors[kind]) * kSectorBytes, sectors.span());
      end_sectors[kind] += sectors.size() / kSectorBytes;
    }
  }
}

Task<> use_lanes(LaneStore& lanes) {
  for (uint64_t lane = 0; lane < 4; ++lane) {
    wire::AppendSliceRequest append;
    append.mutable_target()->set_lane(lane);
    append.set_sequence(3);
    append.set_truncation(3);
    (void)co_await lanes.append(append, Buffer::allocate_zeroed(100));
    wire::RecoverLaneRequest recover;
    *recover.mutable_target() = append.target();
    (void)co_await lanes.recover(recover);
  }
}

Task<> use_fragments(FragmentStore& fragments) {
  Range range{0, UINT32_MAX, 5};
  range.layout.fill(DiskId{1});
  wire::FenceRangeRequest fence;
  *fence.mutable_range() = to_wire(range);
  const Result<wire::FenceRangeResponse> listing = co_await fragments.fence_range(fence);
  if (!listing) co_return;
  for (const wire::FenceRangeResponse::Entry& entry : listing->entries()) {
    wire::ReadFragmentRequest read;
    *read.mutable_chunk() = entry.chunk().id();
    read.set_fragment_index(std::countr_zero(entry.fragment_mask()));
    read.add_block_runs(0);
    read.add_block_runs(1);
    (void)co_await fragments.read(read, read.chunk());
    wire::DeleteChunksRequest deletion;
    *deletion.add_chunks() = entry.chunk().id();
    (void)co_await fragments.delete_chunks(deletion);
  }
}

// Returns whether the disk opened and was still healthy at the end.
Task<bool> open_and_use_disk(SimulatedProcess& process) {
  const DiskSettings settings{.min_checkpoint_interval_bytes = 4 * kSectorBytes};
  Event has_changed;
  Disk disk(
      process, kDiskPath, settings, ForeignDataPolicy::kRefuse, [&](Disk&) { has_changed.set(); },
      std::make_shared<Semaphore>(1));
  disk.start();
  co_await has_changed.wait();
  if (!disk.check_open()) co_return false;
  co_await use_lanes(disk.get_lanes());
  co_await use_fragments(disk.get_fragments());
  co_await sleep_for(150ms);  // Segments are reclaimed.
  co_return disk.check_open().has_value();
}

}  // namespace

std::vector<FuzzInput> make_seed_inputs() {
  std::vector<uint8_t> slices;
  for (uint64_t sequence = 1; sequence < 5; ++sequence) {
    append_values(slices, SliceKey{LaneId{1}, sequence}, uint64_t{sizeof(sequence)}, sequence);
  }
  const InputSection segment{kSegment, copy_to_string(slices)};
  Superblock superblock = make_superblock();
  superblock.update_count = 1;
  superblock.checkpoint.sector_count = 1;
  superblock.is_other_log_in_use = 1;
  return {{{kFirstLog, make_seed_catalog()}, segment, segment},
          {{kFirstLog, make_seed_catalog()}, segment, segment, {kDamage + kSegment * kKindCount, "\x20\x10\x01"}},
          {{kSuperblock, copy_to_string(get_value_bytes(superblock))},
           {kCheckpoint, make_seed_catalog()},
           {kSecondLog, make_seed_catalog()},
           segment}};
}

void run_fuzz_input(const FuzzInput& input) {
  Simulator simulator;
  SimulatedProcess& process = simulator.add_process("node");
  write_image(input, process.add_disk(kDiskPath, kMinDiskBytes));
  if (process.run(open_and_use_disk(process))) process.run(open_and_use_disk(process));
}

}  // namespace strew
