// The components of one leadership term, each after those that it uses.
#pragma once

#include "controller/control_log/holder_manager.h"
#include "controller/control_log/state_verifier.h"
#include "controller/http/command_order.h"
#include "controller/http/control_plane_monitor.h"
#include "controller/journals/journal_table.h"
#include "controller/keys/audit_log.h"
#include "controller/keys/data_key_table.h"
#include "controller/keys/token_table.h"
#include "controller/membership/slowness_detector.h"
#include "controller/membership/version_monitor.h"
#include "controller/repair/placement_service.h"
#include "controller/store/command_log.h"
#include "controller/view/view_publisher.h"
#include "controller/volumes/client_catalog.h"
#include "controller/volumes/credential_catalog.h"
#include "controller/volumes/deletion_table.h"
#include "controller/volumes/loss_catalog.h"
#include "controller/volumes/owner_monitor.h"
#include "controller/volumes/receive_catalog.h"
#include "controller/volumes/snapshot_catalog.h"
#include "controller/volumes/trash.h"
#include "controller/volumes/unreported_gateways.h"

namespace strew {

struct ControlState {
  ControlState(Runtime& process_runtime, const ControllerSettings& controller_settings, MetadataStore& metadata,
               RpcClient& rpc_client, NodeDirectory& node_directory, Leadership leadership)
      : runtime(process_runtime),
        rpc(rpc_client),
        settings(controller_settings),
        nodes(node_directory),
        store(runtime, metadata, std::move(leadership)),
        registry(runtime, store, disks),
        detector(runtime, settings, rpc, registry, disks),
        catalog(runtime, settings, store, sweep_records),
        snapshots(runtime, catalog),
        credentials(runtime, store, catalog),
        journals(runtime, settings, store, disks, detector, catalog),
        losses(runtime, catalog, journals),
        placement(runtime, store, disks, rpc, settings.placement),
        control_plane(runtime, settings, metadata, rpc) {
    placement.set_unrecoverable_chunk_observer([this](const ChunkId& id, bool is_last_report) {
      losses.add_suspect(id, is_last_report);
      return !catalog.is_absence_unproven(id.volume);
    });
    placement.set_mass_rollback_observer([this] { losses.request_full_audits(runtime.generate_random()); });
    placement.set_garbage_estimator([this] { return catalog.compute_garbage_fraction(); });
  }

  bool is_disk_needed(DiskId disk) const {
    return placement.holds_data(disk) || journals.uses_disk(disk) || holders.is_holder(disk);
  }

  Runtime& runtime;
  RpcClient& rpc;
  const ControllerSettings& settings;
  NodeDirectory& nodes;
  LeaderStore store;
  DiskTable disks;
  DiskRegistry registry;
  LogReplicator replicator{runtime, rpc, store, registry};
  StateVerifier verifier{runtime, store, replicator};
  HolderManager holders{runtime, store, registry, disks, nodes, replicator};
  GatewayKeyTable gateway_keys{runtime, store};
  DataKeyTable data_keys{runtime, settings, store, registry, gateway_keys};
  FailureDetector detector;
  SlownessDetector slowness{runtime, registry};
  SweepRecordTable sweep_records;
  VolumeCatalog catalog;
  SnapshotCatalog snapshots;
  ReceiveCatalog receives{runtime, catalog, snapshots};
  CredentialCatalog credentials;
  ClientCatalog clients{catalog};
  JournalTable journals;
  OwnerMonitor owner_monitor{runtime, journals, catalog};
  UnreportedGateways unreported_gateways{store, journals, catalog};
  VersionMonitor versions{runtime, registry, journals};
  LossCatalog losses;
  PlacementService placement;
  ViewPublisher view{runtime, store.get_term(), disks, placement, settings.placement};
  ControlPlaneMonitor control_plane;
  CommandLog command_log{runtime, store};
  CommandOrder command_order;
  TokenTable tokens{store};
  AuditLog audit_log{store};
  DeletionTable deletions{store};
  Trash trash{runtime, settings, store, catalog};
};

}  // namespace strew
