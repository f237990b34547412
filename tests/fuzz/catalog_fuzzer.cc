// The catalog's records without a device, which is far faster than disk_fuzzer. Each section is one commit's payload. A
// state that loads must survive a checkpoint unchanged.
#include "node/catalog/catalog_state.h"
#include "tests/fuzz/catalog_seed.h"

namespace strew {
namespace {

std::vector<uint8_t> encode_checkpoint(const CatalogState& state) {
  std::vector<uint8_t> bytes;
  for (const CatalogRecord& record : state.make_snapshot_without_fragments()) encode_record(record, bytes);
  state.fragments.visit_from({}, [&](const FragmentEntry& entry) {
    encode_record(state.fragments.make_record(entry), bytes);
    return true;
  });
  return bytes;
}

}  // namespace

std::vector<FuzzInput> make_seed_inputs() { return {{{0, make_seed_catalog()}, {0, make_seed_catalog()}}}; }

void run_fuzz_input(const FuzzInput& input) {
  const DiskExtent data_area = get_seed_areas().data;
  CatalogState state;
  for (const InputSection& section : input) (void)state.replay(to_bytes(section.content), data_area);
  const std::vector<uint8_t> checkpoint = encode_checkpoint(state);
  CatalogState reloaded;
  STREW_CHECK(reloaded.replay(checkpoint, data_area).has_value());
  STREW_CHECK(encode_checkpoint(reloaded) == checkpoint);
}

}  // namespace strew
