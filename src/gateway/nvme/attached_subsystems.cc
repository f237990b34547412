#include "gateway/nvme/attached_subsystems.h"

#include "gateway/routing/volume_router.h"
#include "gateway/volume_access.h"

namespace strew::nvme {
namespace {

class AttachedSubsystem final : public Subsystem {
 public:
  AttachedSubsystem(VolumeAccess& access, VolumeRouter& router, VolumeCredential credential)
      : router_(router),
        identity_{.credential = credential},
        client_(access, router, credential.get_username(), is_detached_) {}

  Task<Result<>> load_attachment() {
    CO_ASSIGN_OR_RETURN(const wire::VolumeRecord* record, co_await client_.find_volume());
    const wire::HostAttachment* attachment = find_host_attachment(*record, identity_.credential.id);
    if (attachment == nullptr) co_return make_error(ErrorCode::kUnauthenticated, "the attachment does not exist");
    identity_.attachment = *attachment;
    identity_.export_name = record->export_name();
    size_bytes_ = record->size_bytes();
    co_return {};
  }

  const SubsystemIdentity& get_identity() const override { return identity_; }
  Event& get_detach_event() override { return is_detached_; }
  // A fence changes the export name, so no session opens after it.
  Task<Result<std::unique_ptr<Session>>> open_session() override { return client_.open_session(identity_.export_name); }
  uint64_t get_size_bytes() override {
    const VolumeId id{identity_.credential.volume};
    size_bytes_ = std::max(size_bytes_, router_.get_known_size_bytes(id, identity_.attachment.fence_count()));
    return size_bytes_;
  }
  Task<bool> refresh_size() override {
    const std::optional<uint64_t> size_bytes = co_await router_.fetch_volume_size(identity_.export_name);
    size_bytes_ = std::max(size_bytes_, size_bytes.value_or(0));
    co_return size_bytes.has_value();
  }

 private:
  VolumeRouter& router_;
  SubsystemIdentity identity_;
  uint64_t size_bytes_ = 0;
  Event is_detached_;
  VolumeAccess::Client client_;
};

}  // namespace

Task<Result<std::unique_ptr<Subsystem>>> AttachedSubsystems::open_subsystem(VolumeCredential credential) {
  auto subsystem = std::make_unique<AttachedSubsystem>(access_, router_, credential);
  CO_RETURN_IF_ERROR(co_await subsystem->load_attachment());
  co_return subsystem;
}

}  // namespace strew::nvme
