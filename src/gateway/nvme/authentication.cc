#include "gateway/nvme/authentication.h"

#include <openssl/crypto.h>

#include <algorithm>

namespace strew::nvme {
namespace {

bool is_id_listed(Bytes ids, size_t id_count, uint8_t id) {
  return std::ranges::count(ids.first(std::min(id_count, ids.size())), id) > 0;
}

}  // namespace

Secret compute_chap_response(const Secret& cluster_key, ChapRole role, const ChapNames& names,
                             const ChapMessage& challenge) {
  std::string input(to_string_view(challenge.value));
  input += to_string_view(get_structure_bytes(challenge.sequence));
  input += to_string_view(get_structure_bytes(challenge.prefix.transaction_id));
  input += '\0';  // No secure channel.
  input += role == ChapRole::kHost ? "HostHost" + names.host_nqn + '\0' + names.subsystem_nqn
                                   : "Controller" + names.subsystem_nqn + '\0' + names.host_nqn;
  return derive_secret(derive_chap_secret(cluster_key, role, names.host_nqn, names.secret_tenant), input);
}

void Authenticator::accept_message(Bytes message) {
  if (!failure_.empty()) return;
  if (message.size() < sizeof(ChapNegotiation))
    return fail_transaction(Explanation::kPayload, "a message is too short");
  const auto prefix = load_structure<ChapPrefix>(message);
  if (prefix.get_type() == ChapMessageType::kNegotiate) return accept_negotiation(message);
  if (prefix.transaction_id != transaction_id_) {
    return fail_transaction(Explanation::kPayload, "a message has another transaction ID");
  }
  if (prefix.get_type() == ChapMessageType::kReply && challenge_) return accept_reply(message);
  if (prefix.get_type() == ChapMessageType::kHostSuccess && is_authenticated_) return;
  if (prefix.get_type() != ChapMessageType::kHostFailure) {
    return fail_transaction(Explanation::kMessage, "a message is out of order");
  }
  if (is_authenticated_ && !challenge_) {
    // Linux authenticates after each write of one of its two secrets, and keeps its connections after a failure.
    key_id_ = 0;
    return;
  }
  fail_transaction(Explanation::kFailed, "the host has rejected the controller");
  output_ = {};
}

void Authenticator::accept_negotiation(Bytes message) {
  const auto negotiation = load_structure<ChapNegotiation>(message);
  transaction_id_ = negotiation.prefix.transaction_id;
  if (negotiation.secure_channel != 0) return fail_transaction(Explanation::kSecureChannel, "the host requires TLS");
  if (message.size() < sizeof(negotiation) + negotiation.proposal_count * sizeof(ChapProposal)) {
    return fail_transaction(Explanation::kPayload, "the negotiation is too short");
  }
  for (size_t index = 0; index < negotiation.proposal_count; ++index) {
    const auto proposal =
        load_structure<ChapProposal>(message.subspan(sizeof(negotiation) + index * sizeof(ChapProposal)));
    if (proposal.protocol_id != kChapProtocolId) continue;
    if (!is_id_listed(proposal.hash_ids, proposal.hash_count, kSha256Id)) {
      return fail_transaction(Explanation::kHash, "the host does not offer SHA-256");
    }
    if (!is_id_listed(proposal.group_ids, proposal.group_count, 0)) {
      return fail_transaction(Explanation::kGroup, "the host does not offer the NULL group");
    }
    challenge_ = {.prefix = {std::to_underlying(ChapMessageType::kChallenge), 0, transaction_id_},
                  .selector = kSha256Id,
                  .sequence = static_cast<uint32_t>(runtime_.generate_random() | 1)};
    runtime_.fill_secure_random(challenge_->value);
    output_ = Buffer::copy_from(get_structure_bytes(*challenge_));
    return;
  }
  fail_transaction(Explanation::kProtocol, "the host does not offer DH-HMAC-CHAP");
}

void Authenticator::accept_reply(Bytes message) {
  const ChapMessage challenge = *std::exchange(challenge_, std::nullopt);
  if (message.size() < sizeof(ChapMessage) + sizeof(Secret)) {
    return fail_transaction(Explanation::kPayload, "the reply is too short");
  }
  ChapMessage reply = load_structure<ChapMessage>(message);
  // During a rotation, a host has the secrets of either cluster key.
  const std::vector<Secret> keys = cluster_key_.get_keys().list_keys();
  const auto key = std::ranges::find_if(keys, [&](const Secret& candidate) {
    const Secret expected = compute_chap_response(candidate, ChapRole::kHost, names_, challenge);
    return reply.value_bytes == expected.size() &&
           CRYPTO_memcmp(reply.value.data(), expected.data(), expected.size()) == 0;
  });
  if (key == keys.end()) return fail_transaction(Explanation::kFailed, "the secret is wrong");
  is_authenticated_ = true;
  key_id_ = compute_key_id(*key);
  ChapMessage success{.prefix = {std::to_underlying(ChapMessageType::kControllerSuccess), 0, transaction_id_}};
  if (reply.selector != 0) {
    reply.value = load_structure<Secret>(message.subspan(sizeof(reply)));
    success.selector = 1;
    success.value = compute_chap_response(*key, ChapRole::kController, names_, reply);
  }
  output_ = Buffer::copy_from(get_structure_bytes(success));
}

void Authenticator::fail_transaction(Explanation explanation, std::string_view cause) {
  struct Failure {
    ChapPrefix prefix;
    uint8_t reason = 1;
    Explanation explanation{};
  };
  const Failure failure{.prefix = {std::to_underlying(ChapMessageType::kControllerFailure), 0, transaction_id_},
                        .explanation = explanation};
  output_ = Buffer::copy_from(get_structure_bytes(failure));
  is_authenticated_ = false;
  failure_ = cause;
}

}  // namespace strew::nvme
