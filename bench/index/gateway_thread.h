// A real gateway on threads of its own, over a PayloadFreeStore, with a profile of its main thread's loop iterations.
#pragma once

#include <future>
#include <thread>

#include "bench/index/payload_free_store.h"
#include "cli/iteration_profile.h"
#include "gateway/gateway.h"

namespace strew {

class GatewayThread {
 public:
  // What the functions of run may use.
  struct Context {
    Runtime& runtime;
    Gateway& gateway;
    IterationProfile& profile;
    std::unique_ptr<Session> session;
    TaskScope tasks{runtime};
  };

  GatewayThread(const GatewaySettings& settings, DataChunkLedger& ledger);
  ~GatewayThread();

  // Blocks until function has ended on the gateway's main thread.
  Result<> run(const std::function<Task<Result<>>(Context&)>& function);

 private:
  Task<> run_gateway(Runtime& runtime, GatewaySettings settings, DataChunkLedger& ledger);

  IterationProfile profile_;
  Event should_stop_;
  std::promise<Context*> started_;
  std::shared_future<Context*> context_ = started_.get_future();
  std::jthread thread_;
};

}  // namespace strew
