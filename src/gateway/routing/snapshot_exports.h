// Read-only sessions of snapshots. They read the snapshot's chunks directly, without the volume's owner.
//
// The owner may compact or delete those chunks at any time. A chunk ID is never reused, so a read through an outdated
// root is either right or fails. After a failure the session fetches the current root, from the owner if no
// controller answers.
//
// Invariant: a session with a credential reads under a journal's lease only if the leader has confirmed that credential
// since it opened the journal. So a revocation that cannot reach this gateway has to wait only for that journal's
// fence.
#pragma once

#include <map>

#include "gateway/ownership/journal_owner.h"
#include "gateway/session.h"

namespace strew {

class SnapshotExports final : public SessionProvider {
 public:
  SnapshotExports(ClusterServices services, const GatewaySettings& settings, const std::unique_ptr<JournalOwner>& owner)
      : services_(services), settings_(settings), owner_(owner) {}

  // export_name contains kSnapshotSeparator.
  Task<Result<std::unique_ptr<Session>>> open_session(std::string export_name) override;

 private:
  class SnapshotSession;
  // The index of one root, which sessions share.
  struct View {
    std::shared_ptr<Volume> volume;  // Null until it is loaded.
    Semaphore load_lock{1};
  };

  std::shared_ptr<View> get_view(const std::string& root);
  Task<Result<std::shared_ptr<Volume>>> load_view(std::shared_ptr<View> view, wire::VolumeRecord record,
                                                  std::string root_bytes);
  // A volume reads under the lease of the journal that it was made for.
  bool is_usable(const View& view) const;

  ClusterServices services_;
  const GatewaySettings& settings_;
  const std::unique_ptr<JournalOwner>& owner_;
  std::map<std::string, std::weak_ptr<View>> views_;  // By root.
};

}  // namespace strew
