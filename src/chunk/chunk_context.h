// What the read and write paths of one ChunkClient share.
#pragma once

#include "chunk/damage_reporter.h"
#include "chunk/disk_monitor.h"
#include "chunk/transfer_balancer.h"
#include "chunk/write/chunk_deleter.h"

namespace strew {

struct ChunkContext {
  ChunkContext(Runtime& owner, RpcClient& rpc_client, ControllerClient& controller, ClusterView& cluster_view,
               ChunkClientSettings client_settings)
      : runtime(owner),
        rpc(rpc_client),
        view(cluster_view),
        settings(client_settings),
        monitor(runtime, view, settings),
        reporter(runtime, controller, settings),
        deleter(runtime, rpc, view, monitor, settings) {}

  Runtime& runtime;
  RpcClient& rpc;
  ClusterView& view;
  const ChunkClientSettings settings;
  DiskMonitor monitor;
  DamageReporter reporter;
  ChunkDeleter deleter;
  TransferBalancer balancer{settings.max_main_thread_transfer_bytes};
};

}  // namespace strew
