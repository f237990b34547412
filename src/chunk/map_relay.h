// Passes pages of the placement map, and the disk table, from the leader through nodes to gateways (GetMapPageRequest
// in view_service.proto).
#pragma once

#include <map>
#include <memory>
#include <tuple>

#include "protocol/controller_client.h"
#include "protocol/view_service.pb.h"

namespace strew {

// Asks the request's relays in order, and then the leader. Removes the relays that fail from the request.
Task<Result<wire::GetMapPageResponse>> fetch_map_page(RpcClient& rpc, ControllerClient& controller,
                                                      wire::GetMapPageRequest& request);

// A node's cache. It fetches a page once for all callers, and keeps it for a minute.
class MapRelay {
 public:
  MapRelay(Runtime& runtime, RpcClient& rpc, ControllerClient& controller)
      : runtime_(runtime), rpc_(rpc), controller_(controller), tasks_(runtime) {}

  Task<Result<Message<wire::GetMapPageResponse>>> get_page(Message<wire::GetMapPageRequest> request);

 private:
  // Epoch, after_version, last_version and 0; or term, 0, 0 and disk_cursor.
  using PageKey = std::tuple<uint64_t, uint64_t, uint64_t, uint64_t>;
  struct Page {
    Result<wire::GetMapPageResponse> content;
    Event fetched;
  };

  Task<> cache_page(PageKey key, wire::GetMapPageRequest request);

  Runtime& runtime_;
  RpcClient& rpc_;
  ControllerClient& controller_;
  std::map<PageKey, std::shared_ptr<Page>> pages_;
  TaskScope tasks_;
};

}  // namespace strew
