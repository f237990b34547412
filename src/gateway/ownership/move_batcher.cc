#include "gateway/ownership/move_batcher.h"

#include "protocol/volume_methods.h"

namespace strew {
namespace {

constexpr int kMaxBatchMoveCount = 64;
// A batch is sent after this fraction of the poll interval, so a larger cluster gets larger batches.
constexpr int kBatchesPerPollInterval = 25;

}  // namespace

Task<Result<wire::VolumeRecord>> MoveBatcher::request_move(wire::MoveVolumesRequest::Move move) {
  if (unsent_batch_ == nullptr || unsent_batch_->request.moves_size() == kMaxBatchMoveCount) {
    unsent_batch_ = std::make_shared<Batch>();
    tasks_.spawn(send_batch(unsent_batch_));
  }
  const std::shared_ptr<Batch> batch = unsent_batch_;
  const int index = batch->request.moves_size();
  *batch->request.add_moves() = std::move(move);
  co_await batch->answered.wait();
  if (!batch->response) co_return std::unexpected(batch->response.error());
  co_return get_moved_volume(batch->request, *batch->response, index);
}

Task<> MoveBatcher::send_batch(std::shared_ptr<Batch> batch) {
  co_await sleep_for(controller_.get_poll_interval() / kBatchesPerPollInterval);
  if (unsent_batch_ == batch) unsent_batch_.reset();
  batch->request.set_caller_journal(std::to_underlying(caller_));
  batch->response = co_await controller_.call(kMoveVolumes, batch->request);
  batch->answered.set();
}

Result<wire::VolumeRecord> get_moved_volume(const wire::MoveVolumesRequest& request,
                                            const wire::MoveVolumesResponse& response, int index) {
  const uint32_t id = request.moves(index).volume();
  if (index < response.volumes_size() && response.volumes(index).id() == id) return response.volumes(index);
  return make_error(ErrorCode::kNotFound, "volume {} was deleted", id);
}

}  // namespace strew
