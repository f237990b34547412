// A session that runs each request at the volume's owner: in this gateway, or by forwarding.
//
// A write is repeated only when it is known not to have started. If its outcome is unknown, the session ends, because a
// repeat could take effect twice, around another client's write.
//
// A write may have waited in a socket or a queue while its client closed the connection and wrote newer data through
// another one. So once a write has its position in the owner's order, it proceeds only if the client was still
// connected at some time after the latest write of another session got its position.
//
// A deferred write needs no such check: its client sends the content only once the write has its position.
#pragma once

#include "gateway/close_detector.h"
#include "gateway/routing/volume_router.h"

namespace strew {

class RoutedSession final : public Session, private WriteSender {
 public:
  // record is the one that the client's export name resolved to. The route's may be newer.
  RoutedSession(VolumeRouter& router, std::shared_ptr<Route> route, const wire::VolumeRecord& record,
                bool uses_volume_name);
  RoutedSession(const RoutedSession&) = delete;
  RoutedSession& operator=(const RoutedSession&) = delete;
  ~RoutedSession() override;

  // It must succeed before any other use of the session.
  Task<Result<>> open_at_owner(TimePoint deadline);

  Task<Result<>> make_exclusive() override;
  Task<Result<>> attach_client(const Socket& socket) override;
  wire::KeptSession save_session() const override;
  Task<Result<>> attach_kept_client(const Socket& socket, wire::KeptSession saved) override;
  void set_close_detector(CloseDetector& detector) override { close_detector_ = &detector; }
  void record_disconnect_request() override { has_disconnect_request_ = true; }
  void remove_write_timeout() override { has_write_timeout_ = false; }
  void set_credential(uint64_t credential_id, uint64_t revocation_count) override {
    credential_ = {credential_id, revocation_count};
  }
  uint64_t get_size_bytes() const override { return size_bytes_; }
  Task<Result<BufferChain>> read(uint64_t offset, uint64_t size_bytes) override;
  Task<Result<>> write(uint64_t offset, Buffer data) override;
  Task<Result<>> write_zeros(uint64_t offset, uint64_t size_bytes) override;
  Task<Result<>> write_once(uint64_t offset, uint64_t size_bytes, Buffer data, ClientWriteAttempt attempt) override;
  Task<Result<>> write_deferred(WriteBounds bounds, WriteSource& source) override;
  void release_write_slots(uint64_t first_slot) override;
  uint32_t get_tag_generation() const override;
  Task<Result<std::vector<AllocationExtent>>> get_allocation(uint64_t offset, uint64_t size_bytes,
                                                             uint32_t max_extent_count) override;
  Event& get_end_event() override { return end_.event; }

  bool has_limits() const override {
    return route_->local != nullptr ? route_->local->get_limiter().has_limits() : route_->has_limits;
  }
  bool is_throttled() const override { return has_limits() && runtime_.now() < throttled_until_; }
  // Waits until the volume's limits admit a request of size_bytes. meter has a session of the volume.
  // report_delay is called before each wait for the limits.
  Task<> wait_for_admission(uint64_t size_bytes, IoMeter& meter, std::function<void()> report_delay);

 private:
  static constexpr Duration kTokenTimeout = 1s;

  // A write, through all of its attempts.
  struct RoutedWrite {
    WriteRequest request;           // Only its bounds, if source is set.
    WriteSource* source = nullptr;  // Of a deferred write.
    uint64_t data_bytes = 0;
    WriteParts unstarted_parts;  // As for OwnedVolume::write.
  };
  class LocalPosition;
  class RemotePosition;

  // Runs attempt(destination, deadline) until it returns anything but kNotOwner.
  template <typename T, typename Attempt>
  Task<Result<T>> route_request(Duration timeout, Attempt attempt);
  // Succeeds when a controller has the client's record, or the volume's owner has made the client flag durable.
  Task<Result<>> record_client();
  Task<Result<>> set_client_flag(Destination destination, TimePoint deadline);
  Duration choose_timeout(Duration default_timeout);
  // Returns kSessionEnded after a fence, a rollback, or the revocation of the session's credential.
  Result<> check_local_access(const OwnedVolume& owned) const;
  bool has_ended(TimePoint now);
  // Orders all later writes to the volume after those that have been forwarded so far. Returns the foreign token.
  // With is_exclusive it also sets writer_generation_.
  Task<Result<uint64_t>> order_forwarded_writes(TimePoint deadline, bool is_exclusive = false);
  bool may_have_closed() const override;
  // Returns kSessionEnded if the write with foreign_token may have been sent after the client closed its connection.
  Result<> check_not_abandoned(uint64_t foreign_token);
  // True if probe_client must precede check_not_abandoned. The write holds a token meanwhile.
  bool needs_probe(uint64_t foreign_token) const;
  Task<Result<>> route_write(RoutedWrite write);
  // Takes one position and runs the write in it. Returns kNotOwner if the write has not started and may be repeated.
  Task<Result<>> attempt_write(const Destination& destination, RoutedWrite& write, TimePoint deadline);
  template <typename Position>
  Task<Result<>> attempt_in_position(Destination destination, RoutedWrite& write, TimePoint deadline);
  // Waits for the probe or for the content of a deferred write, and renews the position while the client advances.
  template <typename Position>
  Task<Result<WriteRequest>> wait_for_client(Position& position, const RoutedWrite& write);
  Duration choose_lease(const RoutedWrite& write) const;
  Task<Result<Duration>> reserve_request(Destination destination, uint64_t size_bytes);

  wire::ForwardRequest make_request(wire::ForwardRequest::Operation operation, uint64_t offset,
                                    uint64_t size_bytes) const;
  // It also ends, with kUnavailable, if the route no longer leads to address. A replaced owner may never learn of it.
  // After deadline it ends, with kTimeout, once the owner has let another read of the volume time out.
  Task<Result<Message<wire::ForwardResponse>>> call_owner(std::string address, wire::ForwardRequest request,
                                                          CallOptions options, TimePoint deadline = kNoDeadline);
  // For requests without side effects. A failure to reach the owner becomes kNotOwner.
  Task<Result<Message<wire::ForwardResponse>>> forward_query(const std::string& address, wire::ForwardRequest request,
                                                             TimePoint deadline);
  Task<Result<BufferChain>> forward_read(std::string address, uint64_t offset, uint64_t size_bytes, TimePoint deadline);
  Task<Result<std::vector<AllocationExtent>>> forward_allocation(std::string address, uint64_t offset,
                                                                 uint64_t size_bytes, uint32_t max_extent_count,
                                                                 TimePoint deadline);

  VolumeRouter& router_;
  Runtime& runtime_;
  std::shared_ptr<Route> route_;
  std::string volume_name_;
  std::string export_name_;
  uint64_t size_bytes_;
  uint32_t rollback_count_;
  uint64_t id_;
  std::optional<SessionCredential> credential_;
  ClientRegistry::Key client_key_;
  const Socket* client_ = nullptr;
  CloseDetector* close_detector_ = nullptr;
  std::optional<uint64_t> checked_foreign_token_;  // The client was connected after this token was issued.
  uint64_t writer_generation_ = 0;                 // 0 unless the session is exclusive.
  uint64_t next_write_id_ = id_;
  Duration extended_lease_{};  // It applies for a while after a write has lost its position.
  TimePoint position_loss_time_ = TimePoint::min();
  bool has_slow_source_ = false;  // The last range of a discard took longer than a lease.
  bool has_disconnect_request_ = false;
  bool has_write_timeout_ = true;
  TimePoint last_write_time_;  // Of a success. Waiting behind such writes extends a deadline.
  TimePoint throttled_until_;
  SessionEnd end_;
};

}  // namespace strew
