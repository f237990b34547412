#include "gateway/ownership/move_batcher.h"

#include "base/scope_exit.h"
#include "protocol/volume_methods.h"

namespace strew {
namespace {

constexpr int kMaxBatchMoveCount = 64;
constexpr size_t kFullBatchRootBytes = 256 * kKiB;
// Batches are this fraction of the poll interval apart, so a larger cluster gets larger ones. A lone move does not
// wait.
constexpr int kBatchesPerPollInterval = 25;

}  // namespace

Task<Result<wire::VolumeRecord>> MoveBatcher::request_move(wire::MoveVolumesRequest::Move move) {
  if (unsent_batch_ == nullptr || unsent_batch_->request.moves_size() == kMaxBatchMoveCount ||
      unsent_batch_->root_bytes >= kFullBatchRootBytes) {
    unsent_batch_ = std::make_shared<Batch>();
    tasks_.spawn(send_batch(unsent_batch_));
  }
  const std::shared_ptr<Batch> batch = unsent_batch_;
  const int index = batch->request.moves_size();
  const uint32_t id = move.volume();
  batch->root_bytes += move.root().size();
  *batch->request.add_moves() = std::move(move);
  co_await batch->answered.wait();
  if (!batch->response) co_return std::unexpected(batch->response.error());
  const auto& volumes = batch->response->volumes();
  if (index < volumes.size() && volumes[index].id() == id) co_return volumes[index];
  co_return make_error(ErrorCode::kNotFound, "volume {} was deleted", id);
}

Task<> MoveBatcher::send_batch(std::shared_ptr<Batch> batch) {
  const ScopeExit notify_callers([&] { batch->answered.set(); });
  Executor& executor = co_await get_executor();
  co_await defer_until_idle();
  if (executor.now() < next_send_time_) co_await sleep_until(next_send_time_);
  next_send_time_ = executor.now() + controller_.get_poll_interval() / kBatchesPerPollInterval;
  if (unsent_batch_ == batch) unsent_batch_.reset();
  batch->request.set_caller_journal(std::to_underlying(caller_));
  batch->response = co_await controller_.call(kMoveVolumes, batch->request);
}

}  // namespace strew
