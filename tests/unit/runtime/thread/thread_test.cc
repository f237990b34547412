// Bulk threads of the production runtime. `make test-threads` also runs these tests under ThreadSanitizer.
#include "runtime/thread.h"

#include <future>
#include <numeric>

#include "base/scope_exit.h"
#include "runtime/stream.h"
#include "runtime/tls/tls_socket.h"
#include "tests/unit/runtime/linux/linux_fixture.h"

namespace strew {
namespace {

constexpr size_t kThreadCount = 3;

Task<> wait_forever() {
  Event event;
  co_await event.wait();
}

class ThreadTest : public LinuxTest {
 protected:
  void run_function(std::invocable auto function) { run(function()); }
  // For another thread, where event belongs to the main one.
  void post_event(Event& event) {
    runtime->post([&event] { event.set(); });
  }

  std::optional<WorkerThreads> threads{std::in_place, *runtime, kThreadCount};
  Thread& bulk_thread = runtime->get_thread(1);
};

TEST_F(ThreadTest, NestedCallsRunOnTheirThreadsAndReturnToTheCaller) {
  run_function([&]() -> Task<> {
    std::vector<size_t> indexes;
    const auto record_index = [&]() -> Task<> { co_return indexes.push_back(Executor::get_current_thread_index()); };
    const std::unique_ptr<int> result = co_await bulk_thread.run([&]() -> Task<std::unique_ptr<int>> {
      for (const size_t index : {2, 0, 1}) co_await runtime->get_thread(index).run(record_index);
      co_return std::make_unique<int>(7);
    });
    co_await record_index();
    EXPECT_EQ(*result, 7);
    EXPECT_THAT(indexes, testing::ElementsAre(2, 0, 1, 0));
  });
}

TEST_F(ThreadTest, BulkThreadResolvesAHostNameWithoutTheMainThread) {
  const ReservedPort port;
  const std::unique_ptr<Listener> listener = get_value(runtime->listen(port.get_address()));
  std::promise<bool> is_connected;
  bulk_thread.spawn([&]() -> Task<> {
    is_connected.set_value((co_await runtime->connect(port.get_address("localhost"))).has_value());
  });
  std::future<bool> result = is_connected.get_future();
  EXPECT_TRUE(result.wait_for(30s) == std::future_status::ready && result.get());
  threads.reset();
}

TEST_F(ThreadTest, SpawnedFunctionsStartInOrder) {
  std::vector<int> expected(1000);
  std::iota(expected.begin(), expected.end(), 0);
  std::vector<int> actual;
  for (const int value : expected) bulk_thread.spawn([&, value]() -> Task<> { co_return actual.push_back(value); });
  run(bulk_thread.run([]() -> Task<> { co_return; }));
  EXPECT_EQ(actual, expected);
}

TEST_F(ThreadTest, CancellationDestroysTheFunctionOnItsOwnThread) {
  run_function([&]() -> Task<> {
    Event started;
    Event destroyed;
    size_t destroying_index = 0;
    TaskScope scope(*runtime);
    scope.spawn(bulk_thread.run([&]() -> Task<> {
      const ScopeExit report_destruction([&] {
        destroying_index = Executor::get_current_thread_index();
        post_event(destroyed);
      });
      post_event(started);
      co_await wait_forever();
    }));
    co_await started.wait();
    scope.cancel_all();
    co_await destroyed.wait();
    EXPECT_EQ(destroying_index, 1);
  });
}

TEST_F(ThreadTest, CancellationThatRacesWithCompletionReleasesCapturesAndResults) {
  run_function([&]() -> Task<> {
    Event released;
    std::shared_ptr<Event> token(&released, [&](Event* event) { post_event(*event); });
    for (int index = 0; index < 2000; ++index) {
      TaskScope scope(*runtime);
      scope.spawn(runtime->choose_bulk_thread().run([token, index]() -> Task<std::shared_ptr<Event>> {
        if (index % 2 == 0) co_await sleep_for(index % 7 * 10us);
        co_return token;
      }));
      co_await sleep_for(index % 11 * 10us);
    }
    token.reset();
    EXPECT_TRUE(co_await released.wait(runtime->now() + 60s));
  });
}

TEST_F(ThreadTest, ShutdownCancelsCallsInEveryDirectionBeforeItReturns) {
  for (size_t round = 0; round < 50; ++round) {
    std::atomic<int> running_count = 0;
    std::atomic<size_t> call_count = 0;
    const auto count_call = [&]() -> Task<> {
      ++running_count;
      const ScopeExit end_call([&] { --running_count; });
      co_await sleep_for(10us);
      ++call_count;
    };
    for (size_t caller = 0; caller <= kThreadCount; ++caller) {
      for (size_t callee = 0; callee <= kThreadCount; ++callee) {
        runtime->get_thread(caller).spawn([&, callee]() -> Task<> {
          while (true) co_await runtime->get_thread(callee).run(count_call);
        });
      }
    }
    while (call_count < 4 * round) run_for(50us);
    threads.reset();
    ASSERT_EQ(running_count, 0);
    threads.emplace(*runtime, kThreadCount);
  }
}

TEST_F(ThreadTest, FunctionThatWasPostedBeforeAShutdownNeverStarts) {
  std::vector<int> started;
  runtime->get_main_thread().spawn([&]() -> Task<> { co_return started.push_back(1); });
  threads.emplace(*runtime, kThreadCount);
  runtime->get_main_thread().spawn([&]() -> Task<> { co_return started.push_back(2); });
  while (started.empty()) run_for(1ms);
  EXPECT_THAT(started, testing::ElementsAre(2));
}

TEST_F(ThreadTest, EncryptedConnectionMovesToBulkThreadsAfterItsHandshake) {
  const std::string address = "unix:" + directory.get_path("socket");
  const std::unique_ptr<Listener> listener = get_value(runtime->listen(address));
  const TlsContext context = TlsContext::create_without_certificate();
  TlsSocket client(get_value(run(runtime->connect(address))), context);
  TlsSocket server(get_value(run(listener->accept())), context);
  const auto run_both = [&](Task<Result<>> first, Task<Result<>> second) {
    std::vector<Task<Result<>>> tasks;
    tasks.push_back(std::move(first));
    tasks.push_back(std::move(second));
    for (const Result<>& result : run(await_all(std::move(tasks)))) EXPECT_TRUE(result);
  };
  run_both(client.handshake_as_client("name", Secret{}), server.handshake_as_server([](auto) { return Secret{}; }));
  run(client.release_thread());
  run(server.release_thread());

  const Buffer sent = Buffer::allocate(4 * kMiB);
  std::ranges::generate(sent, [value = 0]() mutable { return value++ % 251; });
  const Buffer received = Buffer::allocate_zeroed(sent.size());
  StreamReader reader(server);
  run_both(runtime->get_thread(1).run([&] { return client.send({sent}); }),
           runtime->get_thread(2).run([&] { return reader.read_into(received); }));
  EXPECT_TRUE(std::ranges::equal(received, sent));
}

}  // namespace
}  // namespace strew
