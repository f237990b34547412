#include "gateway/routing/snapshot_exports.h"

#include "chunk/node_relay.h"
#include "protocol/volume_credential.h"
#include "protocol/volume_methods.h"
#include "volume/index/volume_loader.h"
#include "volume/loss/lost_records.h"
#include "volume/snapshot/index_comparison.h"
#include "volume/volume_reader.h"

namespace strew {
namespace {

constexpr Duration kOpenTimeout = 45s;
constexpr Duration kAttemptTimeout = 500ms;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kRevisionCheckInterval = 2s;

using Extents = std::vector<AllocationExtent>;

}  // namespace

class SnapshotExports::SnapshotSession final : public Session {
 public:
  // The listing ends with the exported snapshot, and was requested while the gateway had that journal.
  SnapshotSession(SnapshotExports& exports, wire::LocateSnapshotsResponse listing, JournalId journal)
      : exports_(exports),
        listing_(std::move(listing)),
        own_index_(listing_.snapshots_size() - 1),
        authorized_journal_(journal),
        tasks_(exports.services_.runtime) {
    tasks_.spawn(follow_revision());
  }

  uint64_t get_size_bytes() const override { return listing_.snapshots(own_index_).size_bytes(); }
  Event& get_end_event() override { return ended_; }
  bool is_read_only() const override { return true; }
  wire::KeptSession save_session() const override {
    const auto& snapshot = listing_.snapshots(own_index_);
    wire::KeptSession saved;
    saved.set_export_name(listing_.volume().export_name() + kSnapshotSeparator +
                          add_snapshot_suffix(snapshot.name(), snapshot.id()));
    return saved;
  }
  void set_credential(uint64_t credential_id, uint64_t /*revocation_count*/) override {
    credential_ = {listing_.volume().id(), credential_id};
    if (!credential_->is_valid_for(listing_.volume())) ended_.set();
  }

  Task<Result<>> write(uint64_t offset, Buffer data) override { return write_zeros(offset, data.size()); }
  Task<Result<>> write_zeros(uint64_t /*offset*/, uint64_t /*size_bytes*/) override {
    co_return make_error(ErrorCode::kInvalidArgument, "a snapshot is read-only");
  }

  Task<Result<BufferChain>> read(uint64_t offset, uint64_t size_bytes) override {
    return run_request<BufferChain>(own_index_, [=](Volume& volume, Volume& /*older*/, TimePoint deadline) {
      return read_volume(volume, offset, size_bytes, deadline);
    });
  }

  Task<Result<Extents>> get_allocation(uint64_t offset, uint64_t size_bytes, uint32_t max_extent_count) override {
    return run_request<Extents>(own_index_, [=](Volume& volume, Volume& /*older*/, TimePoint deadline) {
      return get_volume_allocation(volume, offset, size_bytes, max_extent_count, deadline);
    });
  }

  std::vector<std::string> list_dirty_bitmaps() const override {
    std::vector<std::string> names(own_index_);
    for (int index = 0; index < own_index_; ++index) names[index] = listing_.snapshots(index).name();
    return names;
  }

  Task<Result<Extents>> get_dirty_extents(std::string bitmap_name, uint64_t offset, uint64_t size_bytes,
                                          uint32_t max_extent_count) override {
    const auto compare_volumes = [=](Volume& volume, Volume& older, TimePoint deadline) -> Task<Result<Extents>> {
      CO_RETURN_IF_ERROR(co_await volume.get_context().journal.get_read_barrier().confirm_ownership(deadline));
      co_return co_await compare_indexes(older.get_state().get_index(), volume.get_state().get_index(), offset,
                                         size_bytes, max_extent_count);
    };
    for (int index = 0; index < own_index_; ++index) {
      if (listing_.snapshots(index).name() == bitmap_name)
        co_return co_await run_request<Extents>(index, compare_volumes);
    }
    co_return make_error(ErrorCode::kNotFound, "snapshot {} was deleted", bitmap_name);
  }

 private:
  // Repeats attempt(the exported snapshot, the snapshot at older_index, deadline) until the read timeout.
  template <typename T, typename Attempt>
  Task<Result<T>> run_request(int older_index, Attempt attempt) {
    Runtime& runtime = exports_.services_.runtime;
    const TimePoint deadline = runtime.now() + exports_.settings_.read_timeout;
    bool has_undecided_blocks = false;  // They read as lost until the owner has replaced the root.
    const auto run_attempt = [&]() -> Task<Result<T>> {
      CO_ASSIGN_OR_RETURN(const auto volume, co_await load_snapshot(own_index_));
      CO_RETURN_IF_ERROR(co_await check_credential(volume->get_context().journal.get_id()));
      has_undecided_blocks = !volume->get_state().get_root().undecided().empty();
      CO_ASSIGN_OR_RETURN(const auto older, co_await load_snapshot(older_index));
      co_return co_await attempt(*volume, *older, runtime.now() + kAttemptTimeout);
    };
    while (true) {
      Result<T> result = co_await run_attempt();
      if (result || (result.error().code == ErrorCode::kDataLoss && !has_undecided_blocks)) co_return result;
      if (ended_.is_set()) co_return make_error(ErrorCode::kSessionEnded, "{}", result.error().message);
      if (runtime.now() >= deadline || is_deleted(own_index_) || is_deleted(older_index)) {
        co_return make_error(ErrorCode::kIo, "{}", result.error().message);
      }
      co_await refresh_roots();
      co_await sleep_for(kRetryDelay);
    }
  }

  // Precedes each read under the journal's lease.
  Task<Result<>> check_credential(JournalId journal) {
    if (credential_ && journal != authorized_journal_ && !ended_.is_set()) {
      wire::LocateVolumeRequest request;
      request.set_volume(credential_->volume);
      CO_ASSIGN_OR_RETURN(const auto location, co_await exports_.services_.controller.call(kLocateVolume, request));
      if (!credential_->is_valid_for(location.volume())) ended_.set();
      authorized_journal_ = journal;
    }
    if (!ended_.is_set()) co_return {};
    co_return make_error(ErrorCode::kSessionEnded,
                         "the credentials have been revoked, or the volume was fenced or deleted");
  }

  // The root of an existing snapshot is never empty.
  bool is_deleted(int index) const { return listing_.snapshots(index).root().empty(); }

  Task<Result<std::shared_ptr<Volume>>> load_snapshot(int index) {
    const auto& snapshot = listing_.snapshots(index);
    if (is_deleted(index)) co_return make_error(ErrorCode::kNotFound, "snapshot {} was deleted", snapshot.name());
    std::shared_ptr<View>& view = views_[index];
    if (view == nullptr) view = exports_.get_view(snapshot.root());
    if (exports_.is_usable(*view)) co_return view->volume;
    co_return co_await exports_.load_view(view, listing_.volume(), snapshot.root());
  }

  // Ends the session at a fence or deletion. Keeps the roots and the owner's address current, for a later outage of the
  // controllers.
  Task<> follow_revision() {
    wire::LocateVolumeRequest request;
    request.set_volume(listing_.volume().id());
    while (!is_deleted(own_index_)) {
      co_await sleep_for(kRevisionCheckInterval);
      ClusterServices& services = exports_.services_;
      auto location = co_await services.controller.call(kLocateVolume, request);
      if (has_error(location, ErrorCode::kUnavailable))
        location = co_await query_through_node(services.runtime, services.rpc, services.view, kLocateVolume, request);
      if (has_error(location, ErrorCode::kNotFound)) co_return ended_.set();
      if (!location) continue;
      if (location->volume().deletion_fence_count() != listing_.volume().deletion_fence_count() ||
          location->volume().snapshot_fence_count() != listing_.volume().snapshot_fence_count()) {
        co_return ended_.set();
      }
      listing_.set_serving_address(location->serving_address());
      if (location->volume().snapshot_revision() != listing_.volume().snapshot_revision()) co_await refresh_roots();
    }
  }

  Task<Result<wire::LocateSnapshotsResponse>> fetch_listing() {
    ClusterServices& services = exports_.services_;
    wire::LocateSnapshotsRequest request;
    request.set_volume(listing_.volume().id());
    auto current = co_await services.controller.call(kLocateSnapshots, request);
    if (!is_unanswered(current)) co_return current;
    if (const std::string address = listing_.serving_address(); !address.empty()) {
      auto reply = co_await services.rpc.call(kLocateSnapshots, address, request, {.timeout = kNodeRelayTimeout});
      if (reply && reply->body.volume().snapshot_revision() > listing_.volume().snapshot_revision()) {
        co_return std::move(reply->body);
      }
    }
    if (has_error(current, ErrorCode::kBusy)) co_return current;
    co_return co_await query_through_node(services.runtime, services.rpc, services.view, kLocateSnapshots, request);
  }

  // One request at a time fetches the listing, and those that wait use its result.
  Task<> refresh_roots() {
    const uint64_t previous_count = refresh_count_;
    const Semaphore::Permit lock = co_await refresh_lock_.acquire();
    if (refresh_count_ != previous_count) co_return;
    auto current = co_await fetch_listing();
    ++refresh_count_;
    if (has_error(current, ErrorCode::kNotFound)) current = wire::LocateSnapshotsResponse();
    if (!current) co_return;
    listing_.mutable_volume()->set_snapshot_revision(current->volume().snapshot_revision());
    for (int index = 0; index <= own_index_; ++index) {
      auto& snapshot = *listing_.mutable_snapshots(index);
      std::string root;
      for (const auto& listed : current->snapshots()) {
        if (listed.name() == snapshot.name() && listed.id() == snapshot.id()) root = listed.root();
      }
      if (root == snapshot.root()) continue;
      exports_.services_.runtime.count_event("snapshot.export_root_changed");
      snapshot.set_root(root);
      views_.erase(index);
    }
  }

  SnapshotExports& exports_;
  wire::LocateSnapshotsResponse listing_;
  int own_index_;
  std::optional<VolumeCredential> credential_;
  JournalId authorized_journal_;                // The leader has confirmed credential_ since it opened this journal.
  std::map<int, std::shared_ptr<View>> views_;  // By index in the listing.
  Semaphore refresh_lock_{1};
  uint64_t refresh_count_ = 0;
  Event ended_;
  TaskScope tasks_;
};

Task<Result<std::unique_ptr<Session>>> SnapshotExports::open_session(std::string export_name) {
  wire::LocateSnapshotsRequest request;
  request.set_name(strip_snapshot_name(export_name));
  CO_RETURN_IF_ERROR(validate_volume_reference(request.name()));
  const TimePoint deadline = services_.runtime.now() + kOpenTimeout;
  const JournalId journal = owner_ == nullptr ? JournalId{} : owner_->get_journal_id();
  auto listing = co_await services_.controller.call(kLocateSnapshots, request);
  while (is_unanswered(listing) && services_.runtime.now() < deadline) {
    co_await sleep_for(kRetryDelay);
    listing = co_await services_.controller.call(kLocateSnapshots, request);
  }
  CO_RETURN_IF_ERROR(listing);
  const std::string name = export_name.substr(request.name().size() + 1);
  auto& snapshots = *listing->mutable_snapshots();
  const auto exported = std::ranges::find_if(snapshots, [&](const auto& snapshot) {
    return name == snapshot.name() || name == add_snapshot_suffix(snapshot.name(), snapshot.id());
  });
  if (exported == snapshots.end()) {
    co_return make_error(ErrorCode::kNotFound, "volume {} has no snapshot {}", listing->volume().name(),
                         quote_name(name));
  }
  snapshots.erase(exported + 1, snapshots.end());
  co_return std::make_unique<SnapshotSession>(*this, std::move(*listing), journal);
}

std::shared_ptr<SnapshotExports::View> SnapshotExports::get_view(const std::string& root) {
  std::erase_if(views_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<View> view = views_[root].lock();
  if (view == nullptr) views_[root] = view = std::make_shared<View>();
  return view;
}

bool SnapshotExports::is_usable(const View& view) const {
  return view.volume != nullptr && owner_ != nullptr &&
         view.volume->get_context().journal.get_id() == owner_->get_journal_id();
}

Task<Result<std::shared_ptr<Volume>>> SnapshotExports::load_view(std::shared_ptr<View> view, wire::VolumeRecord record,
                                                                 std::string root_bytes) {
  const Semaphore::Permit lock = co_await view->load_lock.acquire();
  if (is_usable(*view)) co_return view->volume;
  if (owner_ == nullptr) co_return make_error(ErrorCode::kUnavailable, "the gateway has not opened its journal");
  const std::shared_ptr<Volume> volume = owner_->make_unattached_volume(VolumeId{record.id()});
  volume->apply_loss_record(record);
  CO_ASSIGN_OR_RETURN(const wire::VolumeRoot root, decode_root(to_bytes(root_bytes)));
  VolumeState state;
  CO_RETURN_IF_ERROR(co_await load_index(*volume, root, state.get_index(), make_read_error_handler(*volume)));
  // Older releases stored snapshots with undecided blocks. The index has only the earlier content of those.
  state.set_root(root);
  const UndecidedBlocks undecided = std::exchange(state.get_undecided(), {});
  for (const UndecidedBlocks::Entry& entry : undecided.get_entries()) {
    state.get_index().assign(make_lost_extents(entry.blocks));
  }
  volume->install_state(std::move(state));
  volume->set_phase(Volume::Phase::kRecovered);
  view->volume = volume;
  co_return volume;
}

}  // namespace strew
