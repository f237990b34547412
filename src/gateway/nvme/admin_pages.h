// The data of Identify and Get Log Page. Nothing here does I/O.
#pragma once

#include "gateway/nvme/nvme_protocol.h"
#include "gateway/nvme/subsystem.h"

namespace strew::nvme {

// The states of Asymmetric Namespace Access.
enum class PathState : uint8_t { kOptimized = 1, kNonOptimized = 2, kInaccessible = 3 };

enum class IdentifyStructure : uint8_t {
  kNamespace = 0,
  kController = 1,
  kNamespaceList = 2,
  kNamespaceDescriptors = 3,
  kCommandSetNamespace = 5,
  kCommandSetController = 6,
};

enum class LogPage : uint8_t { kErrors = 1, kHealth = 2, kFirmware = 3, kChangedNamespaces = 4, kPathState = 0x0c };

// The bits of the events, in the controller's Identify data and in the host's event configuration.
inline constexpr uint32_t kResizeEventBit = 1 << 8;
inline constexpr uint32_t kPathEventBit = 1 << 11;

struct ControllerDescription {
  const SubsystemIdentity& subsystem;
  uint16_t id = 0;
  uint64_t size_bytes = 0;
  PathState path_state{};
  uint64_t path_change_count = 0;
};

// Both return kPageBytes of data, or a failure.
Reply make_identify_reply(const Command& command, const ControllerDescription& controller);
Reply make_log_page_reply(LogPage page, const ControllerDescription& controller);

}  // namespace strew::nvme
