#include "cli/local/process.h"

#include "tests/unit/runtime/linux/linux_fixture.h"

namespace strew {
namespace {

class ProcessTest : public testing::Test {
 protected:
  ~ProcessTest() override { process.send_signal(SIGKILL); }

  TemporaryDirectory directory;
  Path pid_path = directory.get_path("pid");
  Process process = get_value(Process::start({"sleep", "600"}, directory.get_path("log"), pid_path));
};

TEST_F(ProcessTest, KilledProcessIsNotFoundEvenBeforeItIsReaped) {
  ASSERT_TRUE(Process::find(pid_path));
  process.send_signal(SIGKILL);
  EXPECT_FALSE(Process::find(pid_path));
}

TEST_F(ProcessTest, StoppedProcessIsFound) {
  process.send_signal(SIGSTOP);
  EXPECT_TRUE(Process::find(pid_path));
}

TEST_F(ProcessTest, ReusedPidIsNotFound) {
  std::string identity = get_value(read_text_file(pid_path));
  identity.insert(identity.find(' ') + 1, "1");  // Another start time.
  ASSERT_TRUE(write_text_file(pid_path, identity));
  EXPECT_FALSE(Process::find(pid_path));
}

TEST_F(ProcessTest, MissingProgramIsNamed) {
  const Result<Process> result = Process::start({directory.get_path("absent")}, directory.get_path("log"), pid_path);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("absent: No such file"));
}

}  // namespace
}  // namespace strew
