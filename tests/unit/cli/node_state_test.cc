#include "cli/node_state.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace strew {
namespace {

class NodeStateTest : public testing::Test {
 protected:
  ~NodeStateTest() override { std::filesystem::remove_all(parent_directory); }

  std::shared_ptr<RegistrationCache> open_cache() const { return open_registration_cache(directory).value(); }

  const Path parent_directory = Path(testing::TempDir()) / fmt::format("strew-node-state-{}", ::getpid());
  const Path directory = parent_directory / "run";
  const Bytes uuid = to_bytes(std::string_view("0123456789abcdef"));
};

TEST_F(NodeStateTest, RestoredCopyOfTheDirectoryRevivesNoEntry) {
  ASSERT_TRUE(open_cache()->store_entry(uuid, "unfenced"));
  std::filesystem::copy(directory, parent_directory / "copy");
  ASSERT_TRUE(open_cache()->store_entry(uuid, "fenced"));
  EXPECT_EQ(open_cache()->load_entry(uuid), "fenced");
  std::filesystem::remove_all(directory);
  std::filesystem::rename(parent_directory / "copy", directory);
  EXPECT_EQ(open_cache()->load_entry(uuid), "");
}

TEST_F(NodeStateTest, LastSliceOutlivesItsMapping) {
  EXPECT_EQ(open_cache()->map_last_slice(uuid).value()->lane, 0);
  open_cache()->map_last_slice(uuid).value()->store_key(3, 7);
  const std::shared_ptr<LastSlice> slice = open_cache()->map_last_slice(uuid).value();
  EXPECT_EQ(slice->lane, 3);
  EXPECT_EQ(slice->sequence, 7);
}

}  // namespace
}  // namespace strew
