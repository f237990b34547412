#include "chunk/map_relay.h"

#include "protocol/view_methods.h"

namespace strew {
namespace {

constexpr Duration kTimeoutPerRelay = 2s;
constexpr Duration kPageLifetime = 60s;

}  // namespace

Task<Result<wire::GetMapPageResponse>> fetch_map_page(RpcClient& rpc, ControllerClient& controller,
                                                      wire::GetMapPageRequest& request) {
  for (auto& relays = *request.mutable_relay_addresses(); !relays.empty();) {
    wire::GetMapPageRequest relayed = request;
    relayed.mutable_relay_addresses()->DeleteSubrange(0, 1);
    auto reply = co_await rpc.call(kGetMapPage, relays[0], relayed,
                                   {.timeout = kTimeoutPerRelay * relays.size(), .channel = Channel::kBulk});
    if (reply) co_return std::move(reply->body);
    if (reply.error().code == ErrorCode::kBusy) co_return std::unexpected(reply.error());
    relays.DeleteSubrange(0, 1);
  }
  co_return co_await controller.call(kGetMapPage, request);
}

Task<Result<Message<wire::GetMapPageResponse>>> MapRelay::get_page(Message<wire::GetMapPageRequest> request) {
  const wire::GetMapPageRequest& body = request.body;
  const PageKey key{body.disk_cursor() != 0 ? body.term() : get_control_epoch(body.term()), body.after_version(),
                    body.last_version(), body.disk_cursor()};
  const auto [entry, is_new] = pages_.try_emplace(key, std::make_shared<Page>());
  const std::shared_ptr<Page> page = entry->second;
  if (is_new) tasks_.spawn(cache_page(key, std::move(request.body)));
  co_await page->fetched.wait();
  if (!page->content) co_return std::unexpected(page->content.error());
  runtime_.count_event("view.page_relayed");
  co_return Message<wire::GetMapPageResponse>{*page->content};
}

Task<> MapRelay::cache_page(PageKey key, wire::GetMapPageRequest request) {
  Page& page = *pages_.at(key);
  page.content = co_await fetch_map_page(rpc_, controller_, request);
  page.fetched.set();
  if (page.content) co_await sleep_for(kPageLifetime);
  pages_.erase(key);
}

}  // namespace strew
