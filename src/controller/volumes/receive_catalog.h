// The steps of `snapshot receive` in the catalog (journal/design/receive-transaction.md).
//
// Invariants:
// - A volume has partly received content only while its record has a Receive. It then has another name, and an export
//   name that no earlier client knows. Its own name is reserved.
// - A volume that existed before its receive is written only while it has the undo snapshot.
// - Each step stages the volume's record once, so it commits as a whole. A step that fails has changed nothing.
#pragma once

#include "controller/volumes/snapshot_catalog.h"

namespace strew {

class ReceiveCatalog {
 public:
  using Volume = VolumeCatalog::Volume;

  ReceiveCatalog(Runtime& runtime, VolumeCatalog& catalog, SnapshotCatalog& snapshots)
      : runtime_(runtime), catalog_(catalog), snapshots_(snapshots) {}

  // Returns kConflict unless the receive of this ID is the volume's, and is not aborted.
  static Result<> check_active(const Volume& volume, const std::string& id);

  Result<> start_full(const stored::Receive& receive, const std::string& tenant);
  Result<> check_increment(const Volume& volume, const stored::Receive& receive) const;
  // Fences and renames the volume, which must have no clients. It fails only if check_increment does.
  Result<> start_increment(const Volume& volume, const stored::Receive& receive);
  // Stores capture as the undo snapshot, and gives the detached volume the base's content and the stream's size.
  Result<> prepare_increment(const Volume& volume, stored::Snapshot capture);
  // Stores capture as the received snapshot, and ends the receive.
  Result<> commit(const Volume& volume, stored::Snapshot capture);
  // Fences the receiver. Only undo_increment ends the receive after that.
  void abort_increment(const Volume& volume);
  // Restores the content, size and name. The volume must be detached if it has the undo snapshot.
  void undo_increment(const Volume& volume);

 private:
  Result<> check_temporary_name(const std::string& name) const;
  // Applies last_changes, deletes the undo snapshot, fences the volume and gives it its own name.
  void end_receive(const Volume& volume, absl::FunctionRef<void()> last_changes);

  Runtime& runtime_;
  VolumeCatalog& catalog_;
  SnapshotCatalog& snapshots_;
};

}  // namespace strew
