// The gateway role: serves NBD and NVMe/TCP, and owns the volumes that are attached to its journal.
#pragma once

#include <functional>
#include <memory>

#include "gateway/routing/volume_location.h"
#include "gateway/session.h"
#include "gateway/settings.h"

namespace strew {

class ChunkStore;
class VolumeAccess;

class Gateway {
 public:
  // Lets a benchmark put its own store between the volumes and the cluster's.
  using ChunkStoreWrapper = std::function<std::unique_ptr<ChunkStore>(ChunkStore&)>;

  Gateway(Runtime& runtime, GatewaySettings settings, const ChunkStoreWrapper& wrap_store = {});
  ~Gateway();

  // Returns only if an address cannot be bound.
  Task<Result<>> run();
  // Finishes the requests in progress, closes the NBD connections, and detaches the volumes within a timeout.
  Task<> shut_down();

  // The steps of a reload, in their order. Up to drain_requests, cancel_reload undoes them.
  // Also fails if a successor could not serve the volumes.
  Task<Result<>> flush_volumes();
  Task<Result<>> drain_requests(bool closes_stalled_clients);
  void cancel_reload();
  // Closes the connections that cannot be kept, and detaches the volumes within a timeout.
  Task<> save_state(wire::KeptThread& thread);
  // In the successor, before run and before any connection.
  void restore_clients(const wire::KeptClients& clients);
  void restore_traffic(const wire::KeptThread& thread);

  // Returns the RPC address of the gateway that serves the volume, or an empty string if that is not known.
  Task<std::string> find_serving_address(std::string export_name);
  // Both continue a connection that another thread has accepted.
  void resume_connection(std::unique_ptr<Socket> socket, NbdNegotiation negotiation);
  void resume_connection(std::unique_ptr<Socket> socket, const nvme::PendingConnect& connect);

  // Sessions are destroyed before the gateway.
  SessionProvider& get_session_provider();
  VolumeAccess& get_access();
  VolumeLocation locate_owned_volume(const wire::LocateVolumeRequest& request) const;
  // lookup asks the other threads of the process.
  void set_thread_lookup(VolumeLookup lookup);
  // The limits that all frontends share.
  frontend::RequestAdmission& get_admission();
  // With may_call_controller, returns the export's current size, from a controller or else from the volume's owner.
  // Without it, returns the size that this gateway last knew, if it owns the volume.
  Task<std::optional<uint64_t>> find_volume_size(std::string export_name, bool may_call_controller);

 private:
  struct Components;

  std::unique_ptr<Components> components_;
};

}  // namespace strew
