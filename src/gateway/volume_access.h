// Decides which volume a client that TLS has authenticated, or an NVMe host, may open, and ends the connections of
// revoked credentials.
//
// Invariants:
// - While a controller answers, it confirms the credential for every new session.
// - While none answers, only credentials that one has confirmed to this object are accepted. Those were checked against
//   all revocations until the last reply. An attachment is also accepted if the volume's confirmed owner lists it.
// - A refusal is the same whether or not the requested volume exists, and has no effect on that volume.
#pragma once

#include <map>

#include "chunk/cluster_view.h"
#include "gateway/routing/volume_location.h"
#include "gateway/session.h"
#include "protocol/controller_client.h"
#include "protocol/volume_credential.h"
#include "runtime/task_scope.h"

namespace strew {

class VolumeAccess {
 public:
  // The sessions of one connection.
  class Client final : public SessionProvider, public ListHook {
   public:
    // Sets revoked when the connection must close.
    Client(VolumeAccess& access, SessionProvider& sessions, std::string username, Event& revoked)
        : access_(access), sessions_(sessions), username_(std::move(username)), revoked_(revoked) {}

    // Ends the client's access once its credential's cluster key is retired. keys are those of its handshake.
    void bind_to_cluster_key(const KeySet& keys);
    // Returns kUnauthenticated unless export_name names the volume of the username, or one of its snapshots.
    Task<Result<std::unique_ptr<Session>>> open_session(std::string export_name) override;
    // Returns the volume of the username, or kUnauthenticated. The pointer is valid until the caller suspends.
    Task<Result<const wire::VolumeRecord*>> find_volume();

   private:
    friend class VolumeAccess;

    bool is_key_retired(const KeySet& keys) const { return cluster_key_ && !keys.contains(*cluster_key_); }

    VolumeAccess& access_;
    SessionProvider& sessions_;
    std::string username_;
    Event& revoked_;
    std::optional<Secret> cluster_key_;
  };

  // For queries through a node, while only this gateway is cut off from the controllers.
  struct NodeRelay {
    RpcClient& rpc;
    const ClusterView& view;
  };

  // locate_locally gives a volume's current names while no controller answers.
  VolumeAccess(Runtime& runtime, ControllerClient& controller, const ClusterKey& cluster_key,
               VolumeLookup locate_locally = {}, std::optional<NodeRelay> relay = std::nullopt)
      : runtime_(runtime),
        controller_(controller),
        cluster_key_(cluster_key),
        locate_locally_(std::move(locate_locally)),
        relay_(relay),
        tasks_(runtime) {}

  KeySet get_keys() const { return cluster_key_.get_keys(); }
  // Returns the pre-shared key of any well-formed username, revoked or not.
  std::optional<Secret> find_key(std::string_view username) const;
  // From the controller. It succeeds once no revoked credential of the request's volumes has a grant or a connection.
  Task<Result<Message<wire::CheckCredentialsResponse>>> confirm_revocation(
      Message<wire::CheckCredentialsRequest> request);

 private:
  using Version = std::pair<uint64_t, uint64_t>;  // The controller's term and revocation count.

  // A credential that a controller has confirmed.
  struct Grant {
    wire::VolumeRecord volume;      // Without its root.
    uint64_t revocation_count = 0;  // Of the volume, at the last confirmation.
    std::optional<Version> checked_version;
    TimePoint last_use_time;
    IntrusiveList<Client> clients;
  };

  template <typename Request, typename Response>
  Task<Result<Response>> query_leader(Method<Request, Response> method, Request request);
  // Returns null if the credential is not valid. The pointer is valid until the caller suspends.
  Task<Result<Grant*>> find_grant(VolumeCredential credential, bool needs_current_name);
  Task<Result<wire::LocateVolumeResponse>> locate_volume(uint32_t volume);
  void remove_grant(VolumeCredential credential);
  Task<> follow_revocations();
  Task<> check_grants();

  Runtime& runtime_;
  ControllerClient& controller_;
  ClusterKey cluster_key_;
  VolumeLookup locate_locally_;
  std::optional<NodeRelay> relay_;
  uint64_t confirmation_count_ = 0;  // Calls of confirm_revocation.
  std::map<VolumeCredential, Grant> grants_;
  Version latest_version_;
  TaskScope tasks_;
};

}  // namespace strew
