// The controller's side of DH-HMAC-CHAP on one queue, as a state machine without I/O.
//
// It selects SHA-256 and no Diffie-Hellman group. That exchange protects weak secrets, and these have 256 random bits.
#pragma once

#include "gateway/nvme/nvme_protocol.h"
#include "protocol/host_attachment.h"

namespace strew::nvme {

inline constexpr uint8_t kChapProtocolId = 1;
inline constexpr uint8_t kSha256Id = 1;

// The message type in the low byte, and the message ID in the high one.
enum class ChapMessageType : uint16_t {
  kNegotiate = 0x0000,
  kChallenge = 0x0101,
  kReply = 0x0201,
  kControllerSuccess = 0x0301,
  kHostSuccess = 0x0401,
  kHostFailure = 0xf000,
  kControllerFailure = 0xf100,
};

struct ChapPrefix {
  ChapMessageType get_type() const { return ChapMessageType{type.value()}; }

  Uint16 type = 0;
  Uint16 reserved = 0;
  Uint16 transaction_id = 0;
};

// ChapProposals follow it.
struct ChapNegotiation {
  ChapPrefix prefix;
  uint8_t secure_channel = 0;
  uint8_t proposal_count = 0;
};

struct ChapProposal {
  uint8_t protocol_id = kChapProtocolId;
  uint8_t reserved = 0;
  uint8_t hash_count = 0;
  uint8_t group_count = 0;
  std::array<uint8_t, 30> hash_ids{};
  std::array<uint8_t, 30> group_ids{};
};

// A challenge, the host's reply, or the controller's success.
struct ChapMessage {
  ChapPrefix prefix;
  uint8_t value_bytes = sizeof(Secret);
  uint8_t reserved = 0;
  uint8_t selector = 0;  // In a challenge the hash ID. Otherwise 1 if the controller is authenticated too.
  uint8_t group_id = 0;
  Uint16 group_value_bytes = 0;
  Uint32 sequence = 0;
  Secret value{};  // In a reply, the host's own challenge follows.
};

struct ChapNames {
  std::string host_nqn;
  std::string subsystem_nqn;
  std::string secret_tenant;  // As in wire::HostAttachment.
};

// The response of role to the value and sequence of challenge.
Secret compute_chap_response(const Secret& cluster_key, ChapRole role, const ChapNames& names,
                             const ChapMessage& challenge);

class Authenticator {
 public:
  Authenticator(Runtime& runtime, const ClusterKey& cluster_key, ChapNames names)
      : runtime_(runtime), cluster_key_(cluster_key), names_(std::move(names)) {}

  // Authentication Send. A message that is refused makes the next output a failure.
  void accept_message(Bytes message);
  // Authentication Receive. It is empty if no message is due.
  Buffer take_output() { return std::exchange(output_, {}); }

  // True from the host's first correct response on, unless a later transaction fails.
  bool is_authenticated() const { return is_authenticated_; }
  // The cluster key of the host's secrets in its last transaction, or 0 if it has rejected the controller.
  uint32_t get_key_id() const { return key_id_; }
  // Why the authentication has failed, or empty. A failure is final.
  std::string_view get_failure() const { return failure_; }
  bool has_output() const { return !output_.empty(); }

 private:
  enum class Explanation : uint8_t {
    kFailed = 1,
    kProtocol = 2,
    kSecureChannel = 3,
    kHash = 4,
    kGroup = 5,
    kPayload = 6,
    kMessage = 7
  };

  void accept_negotiation(Bytes message);
  void accept_reply(Bytes message);
  void fail_transaction(Explanation explanation, std::string_view cause);

  Runtime& runtime_;
  const ClusterKey& cluster_key_;
  ChapNames names_;
  Uint16 transaction_id_ = 0;
  std::optional<ChapMessage> challenge_;  // Each gets one reply.
  Buffer output_;
  bool is_authenticated_ = false;
  uint32_t key_id_ = 0;
  std::string_view failure_;
};

}  // namespace strew::nvme
