// What the NVMe target needs from the rest of the gateway. A subsystem is one host's attachment to one volume.
#pragma once

#include "gateway/session.h"
#include "protocol/host_attachment.h"

namespace strew::nvme {

struct SubsystemIdentity {
  VolumeCredential credential;
  wire::HostAttachment attachment;
  std::string export_name;
};

class Subsystem {
 public:
  virtual ~Subsystem() = default;

  virtual const SubsystemIdentity& get_identity() const = 0;
  virtual Event& get_detach_event() = 0;
  // The owner ends the session when the attachment is removed.
  virtual Task<Result<std::unique_ptr<Session>>> open_session() = 0;
  // The largest size that this gateway has learned. While a session is open, it follows a resize within seconds.
  virtual uint64_t get_size_bytes() = 0;
  // If it returns true, get_size_bytes includes every resize that succeeded before the call.
  virtual Task<bool> refresh_size() = 0;
};

class SubsystemProvider {
 public:
  virtual ~SubsystemProvider() = default;

  // Returns kUnauthenticated if there is no such attachment, whether or not the volume exists. Other errors are
  // temporary.
  virtual Task<Result<std::unique_ptr<Subsystem>>> open_subsystem(VolumeCredential credential) = 0;
};

}  // namespace strew::nvme
