#include "bench/index/gateway_thread.h"

#include "runtime/linux/linux_runtime.h"

namespace strew {

GatewayThread::GatewayThread(const GatewaySettings& settings, DataChunkLedger& ledger)
    : thread_([this, settings, &ledger] {
        const std::unique_ptr<LinuxRuntime> runtime = LinuxRuntime::create(settings.name).value();
        runtime->set_iteration_observer([this] { profile_.record_iteration(); });
        runtime->run_until_complete(run_gateway(*runtime, settings, ledger));
      }) {}

GatewayThread::~GatewayThread() {
  context_.get()->runtime.post([this] { should_stop_.set(); });
}

Task<> GatewayThread::run_gateway(Runtime& runtime, GatewaySettings settings, DataChunkLedger& ledger) {
  Gateway gateway(runtime, std::move(settings),
                  [&](ChunkStore& cluster) { return std::make_unique<PayloadFreeStore>(cluster, ledger); });
  Context context{runtime, gateway, profile_};
  context.tasks.spawn([&]() -> Task<> { abort_on_violation((co_await gateway.run()).error().message); });
  started_.set_value(&context);
  co_await should_stop_.wait();
}

Result<> GatewayThread::run(const std::function<Task<Result<>>(Context&)>& function) {
  Context& context = *context_.get();
  const auto result = std::make_shared<std::promise<Result<>>>();
  std::future<Result<>> future = result->get_future();
  context.runtime.post(
      [&, result] { context.tasks.spawn([&, result]() -> Task<> { result->set_value(co_await function(context)); }); });
  return future.get();
}

}  // namespace strew
