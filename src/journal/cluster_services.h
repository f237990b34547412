// References to the clients through which journals and volumes reach the cluster.
#pragma once

#include "chunk/chunk_store.h"
#include "chunk/cluster_view.h"
#include "protocol/controller_client.h"

namespace strew {

// The parts of a gateway that outlive every journal and volume.
struct ClusterServices {
  Runtime& runtime;
  RpcClient& rpc;
  ControllerClient& controller;
  ClusterView& view;
  ChunkStore& chunks;
};

}  // namespace strew
