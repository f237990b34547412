#include "gateway/nvme/admin_pages.h"

#include <algorithm>
#include <bit>

namespace strew::nvme {
namespace {

constexpr uint32_t kPathGroupId = 1;
constexpr std::string_view kFirmwareRevision = "1       ";
constexpr uint16_t kLastSectorOfBlock = kBlockBytes / kSectorBytes - 1;

// The comments give the fields' names in the specification.
class Page {
 public:
  template <typename Integer>
  void store(size_t offset, uint64_t value) {
    store_bytes(offset, get_structure_bytes(Integer(value)));
  }
  void store_bytes(size_t offset, Bytes bytes) { std::ranges::copy(bytes, data_.slice(offset, bytes.size()).begin()); }
  Reply to_reply() const { return {.data = {data_}}; }

 private:
  Buffer data_ = Buffer::allocate_zeroed(kPageBytes);
};

Reply describe_namespace(const ControllerDescription& controller) {
  Page page;
  for (const size_t offset : {0, 8, 16}) page.store<Uint64>(offset, controller.size_bytes / kSectorBytes);  // NSZE...
  page.store<uint8_t>(24, 1 << 1 | 1 << 4);  // NSFEAT: the atomic and the preferred sizes are valid.
  page.store<uint8_t>(30, 1);                // NMIC: several controllers share it.
  page.store<uint8_t>(33, 1);                // DLFEAT: a deallocated sector reads as zeros.
  // NAWUN, NAWUPF, NABSN and NABSPF, then NPWG, NPWA, NPDG and NPDA. Linux takes the physical block size from them.
  for (const size_t offset : {34, 36, 40, 44, 64, 66, 68, 70}) page.store<Uint16>(offset, kLastSectorOfBlock);
  page.store<Uint32>(92, kPathGroupId);                                      // ANAGRPID
  page.store_bytes(104, get_volume_uuid(controller.subsystem.export_name));  // NGUID
  page.store<uint8_t>(130, std::countr_zero(kSectorBytes));                  // LBADS
  return page.to_reply();
}

Reply describe_controller(const ControllerDescription& controller) {
  const VolumeCredential credential = controller.subsystem.credential;
  Page page;
  page.store_bytes(4,
                   to_bytes(fmt::format("{:<20x}{:<40}{}", credential.id, "Strew", kFirmwareRevision)));  // SN, MN, FR
  page.store<uint8_t>(76, 0b1011);  // CMIC: several ports and controllers, with ANA.
  page.store<uint8_t>(77, std::countr_zero(kMaxTransferBytes / kPageBytes));  // MDTS
  page.store<Uint16>(78, controller.id);                                      // CNTLID
  page.store<Uint32>(80, kVersion);                                           // VER
  page.store<Uint32>(92, kResizeEventBit | kPathEventBit);                    // OAES
  page.store<Uint32>(96, 1 | 1 << 6);            // CTRATT: 128-bit host IDs, and any command counts as a keep-alive.
  page.store<uint8_t>(111, 1);                   // CNTRLTYPE: I/O
  page.store<uint8_t>(260, 1 | 1 << 1);          // FRMW: one read-only slot
  page.store<uint8_t>(261, 1 << 2);              // LPA: log page offsets
  page.store<Uint16>(320, 10);                   // KAS: 1 s
  page.store<uint8_t>(342, 10);                  // ANATT
  page.store<uint8_t>(343, 0b111);               // ANACAP: the values of PathState
  page.store<Uint32>(344, kPathGroupId);         // ANAGRPMAX
  page.store<Uint32>(348, 1);                    // NANAGRPID
  page.store<uint8_t>(512, 0x66);                // SQES
  page.store<uint8_t>(513, 0x44);                // CQES
  page.store<Uint16>(514, kMaxQueueEntryCount);  // MAXCMD
  page.store<Uint32>(516, 1);                    // NN
  // ONCS: only Dataset Management. Write Zeroes has no data phase, so nothing would show that its host still waits.
  page.store<Uint16>(520, 1 << 2);
  page.store<Uint32>(536, 1 | 1 << 20 | 1 << 21);                     // SGLS: both values of DescriptorType
  page.store<Uint32>(540, 1);                                         // MNAN
  page.store_bytes(768, to_bytes(format_subsystem_nqn(credential)));  // SUBNQN
  page.store<Uint32>(1792, sizeof(Command) / 16);                     // IOCCSZ: no data in the capsule
  page.store<Uint32>(1796, sizeof(Completion) / 16);                  // IORCSZ
  page.store<uint8_t>(1803, 1);                                       // MSDBD
  return page.to_reply();
}

}  // namespace

Reply make_identify_reply(const Command& command, const ControllerDescription& controller) {
  const bool has_namespace = command.namespace_id == kNamespaceId;
  Page page;
  switch (IdentifyStructure{static_cast<uint8_t>(command.dword10)}) {
    case IdentifyStructure::kNamespace:
      return has_namespace ? describe_namespace(controller) : Reply{Status::kInvalidNamespace};
    case IdentifyStructure::kController:
      return describe_controller(controller);
    case IdentifyStructure::kNamespaceList:
      if (command.namespace_id < kNamespaceId) page.store<Uint32>(0, kNamespaceId);
      return page.to_reply();
    case IdentifyStructure::kNamespaceDescriptors:
      page.store<Uint16>(0, 3 | 16 << 8);  // NIDT and NIDL: a UUID
      page.store_bytes(4, get_volume_uuid(controller.subsystem.export_name));
      [[fallthrough]];
    case IdentifyStructure::kCommandSetNamespace:
      return has_namespace ? page.to_reply() : Reply{Status::kInvalidNamespace};
    case IdentifyStructure::kCommandSetController:
      page.store<uint8_t>(3, 1);                               // DMRL
      page.store<Uint32>(4, kMaxDiscardBytes / kSectorBytes);  // DMRSL
      page.store<Uint64>(8, kMaxDiscardBytes / kSectorBytes);  // DMSL
      return page.to_reply();
  }
  return {Status::kInvalidField};
}

Reply make_log_page_reply(LogPage page_id, const ControllerDescription& controller) {
  Page page;
  switch (page_id) {
    case LogPage::kErrors:
      return page.to_reply();
    case LogPage::kHealth:
      page.store<uint8_t>(3, 100);  // The available spare capacity, in percent.
      return page.to_reply();
    case LogPage::kFirmware:
      page.store<uint8_t>(0, 1);
      page.store_bytes(8, to_bytes(kFirmwareRevision));
      return page.to_reply();
    case LogPage::kChangedNamespaces:
      page.store<Uint32>(0, kNamespaceId);
      return page.to_reply();
    case LogPage::kPathState:
      page.store<Uint64>(0, controller.path_change_count);
      page.store<Uint16>(8, 1);  // One group follows.
      page.store<Uint32>(16, kPathGroupId);
      page.store<Uint32>(20, 1);  // It has one namespace.
      page.store<Uint64>(24, controller.path_change_count);
      page.store<uint8_t>(32, std::to_underlying(controller.path_state));
      page.store<Uint32>(48, kNamespaceId);
      return page.to_reply();
  }
  return {Status::kInvalidLogPage};
}

}  // namespace strew::nvme
