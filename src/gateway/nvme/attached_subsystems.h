// The subsystems of the attachments in the catalog.
#pragma once

#include "gateway/nvme/subsystem.h"

namespace strew {

class VolumeAccess;
class VolumeRouter;

namespace nvme {

class AttachedSubsystems final : public SubsystemProvider {
 public:
  AttachedSubsystems(VolumeAccess& access, VolumeRouter& router) : access_(access), router_(router) {}

  Task<Result<std::unique_ptr<Subsystem>>> open_subsystem(VolumeCredential credential) override;

 private:
  VolumeAccess& access_;
  VolumeRouter& router_;
};

}  // namespace nvme
}  // namespace strew
