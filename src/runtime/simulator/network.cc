#include "runtime/simulator/network.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <deque>
#include <optional>

#include "runtime/sync.h"

namespace strew {
namespace {

constexpr Duration kSynRetransmitInterval = 1s;
constexpr DurationRange kRetransmitDelay{0ms, 200ms};
constexpr size_t kPacketBytes = 9000;

}  // namespace

// One end of a connection and the stream towards it. Offsets count the bytes of that stream.
struct SimulatedNetwork::Endpoint {
  void reset() {
    is_reset = true;
    changed.notify_all();
    if (const EndpointPointer sender = peer.lock()) sender->changed.notify_all();
  }
  void consume(MutableBytes destination) {
    consumed_offset += destination.size();
    while (!destination.empty()) {
      Buffer& piece = pieces.front();
      const size_t size = std::min(piece.size(), destination.size());
      std::memcpy(destination.data(), piece.data(), size);
      destination = destination.subspan(size);
      piece = piece.slice(size, piece.size() - size);
      if (piece.empty()) pieces.pop_front();
    }
  }

  const SimulatedHost* host = nullptr;
  const SimulatedHost* peer_host = nullptr;
  std::weak_ptr<Endpoint> peer;
  std::deque<Buffer> pieces;
  uint64_t sent_offset = 0;
  uint64_t transmitted_offset = 0;
  std::optional<uint64_t> dropped_offset;  // Of the first packet that is too large for a link.
  uint64_t arrived_offset = 0;             // Would have been delivered if the link were not blocked.
  uint64_t delivered_offset = 0;
  uint64_t consumed_offset = 0;
  Duration last_arrival_time{};
  bool has_end_arrived = false;
  bool is_end_delivered = false;
  bool has_reset_arrived = false;
  bool is_reset = false;
  bool is_closed = false;
  bool is_dropped = false;  // The host lost power.
  SendObserver send_observer;
  Condition changed;
};

class SimulatedNetwork::StreamSocket : public Socket {
 public:
  StreamSocket(SimulatedNetwork& network, EndpointPointer local, EndpointPointer remote)
      : network_(network),
        local_(std::move(local)),
        remote_(std::move(remote)),
        registration_(network.open_endpoints_.insert(network.open_endpoints_.end(), local_)) {
    local_->peer = remote_;
    local_->peer_host = remote_->host;
  }

  // This avoids TLS, which is slow and takes its random numbers from the operating system.
  bool is_local() const override { return true; }
  PeerState get_peer_state() const override {
    if (local_->is_end_delivered || local_->has_reset_arrived) return PeerState::kClosed;
    return local_->is_reset ? PeerState::kUnreachable : PeerState::kConnected;
  }
  std::string get_peer_identity() const override { return "host " + remote_->host->name; }
  StreamSocket(const StreamSocket&) = delete;
  StreamSocket& operator=(const StreamSocket&) = delete;
  ~StreamSocket() override {
    network_.open_endpoints_.erase(registration_);
    local_->is_closed = true;
    local_->pieces.clear();
    if (local_->is_dropped) return;
    network_.transmit(remote_, remote_->sent_offset, true);
    if (local_->delivered_offset > local_->consumed_offset) network_.deliver(local_);
  }

  Task<Result<size_t>> receive(Buffer destination) override {
    STREW_CHECK(!destination.empty());
    is_interrupted_ = false;
    while (local_->delivered_offset == local_->consumed_offset) {
      if (is_interrupted_) co_return make_error(ErrorCode::kTimeout, "the receive was interrupted");
      if (local_->is_end_delivered) co_return make_error(ErrorCode::kClosed, "the peer closed the connection");
      if (local_->is_reset) co_return make_error(ErrorCode::kUnavailable, "the connection was reset");
      co_await local_->changed.wait();
    }
    const size_t size =
        choose_segment_size(std::min<size_t>(destination.size(), local_->delivered_offset - local_->consumed_offset));
    local_->consume(destination.span().first(size));
    if (local_->sent_offset - local_->consumed_offset + size >= network_.settings_.buffer_bytes) {
      remote_->changed.notify_all();
    }
    co_return size;
  }

  void interrupt_receive() override {
    is_interrupted_ = true;
    local_->changed.notify_all();
  }

  Task<Result<>> send(BufferChain data) override {
    if (local_->send_observer) local_->send_observer(data);
    if (network_.bit_flip_probability_ > 0) damage_at_random(data);
    uint64_t transmitted_offset = remote_->sent_offset;
    for (Buffer& piece : data) {
      while (!piece.empty()) {
        if (local_->is_reset) co_return make_error(ErrorCode::kUnavailable, "the connection was reset");
        const size_t free_bytes = network_.settings_.buffer_bytes - (remote_->sent_offset - remote_->consumed_offset);
        if (free_bytes == 0) {
          transmit_from(std::exchange(transmitted_offset, remote_->sent_offset));
          co_await local_->changed.wait();
          continue;
        }
        const size_t size = std::min(free_bytes, piece.size());
        remote_->pieces.push_back(piece.slice(0, size));
        remote_->sent_offset += size;
        piece = piece.slice(size, piece.size() - size);
      }
    }
    transmit_from(transmitted_offset);
    co_return {};
  }

 private:
  // Each piece is equally likely, so that small messages are hit as often as payloads.
  void damage_at_random(BufferChain& data) {
    SeededRandom& random = network_.events_.get_random();
    if (data.empty() || !random.generate_bool(network_.bit_flip_probability_)) return;
    Buffer& piece = data[random.generate_below(data.size())];
    if (piece.empty()) return;
    piece = Buffer::copy_from(piece.span());
    const size_t offset = random.generate_below(piece.size());
    piece.data()[offset] ^= 1U << random.generate_below(8);
  }

  size_t choose_segment_size(size_t max_size) {
    SeededRandom& random = network_.events_.get_random();
    if (!random.generate_bool(network_.settings_.segmentation_probability)) return max_size;
    // Short prefixes are the ones that split headers.
    return random.generate_between(1, random.generate_bool(0.5) ? max_size : std::min<size_t>(max_size, 64));
  }

  void transmit_from(uint64_t offset) {
    if (!remote_->dropped_offset && network_.drops_packet(*remote_, remote_->sent_offset - offset)) {
      remote_->dropped_offset = offset;
    }
    while (offset < remote_->sent_offset) {
      offset += choose_segment_size(remote_->sent_offset - offset);
      network_.transmit(remote_, offset, false);
    }
  }

  SimulatedNetwork& network_;
  EndpointPointer local_;
  EndpointPointer remote_;
  std::list<EndpointPointer>::iterator registration_;
  bool is_interrupted_ = false;
};

class SimulatedNetwork::StreamListener : public Listener {
 public:
  explicit StreamListener(Binding& binding) : binding_(binding) { binding_.listener = this; }
  StreamListener(const StreamListener&) = delete;
  StreamListener& operator=(const StreamListener&) = delete;
  ~StreamListener() override { binding_.listener = nullptr; }

  Task<Result<std::unique_ptr<Socket>>> accept() override {
    while (backlog_.empty()) co_await connected_.wait();
    std::unique_ptr<Socket> socket = std::move(backlog_.front());
    backlog_.pop_front();
    co_return socket;
  }

  void enqueue(std::unique_ptr<Socket> socket) {
    backlog_.push_back(std::move(socket));
    connected_.notify_all();
  }

 private:
  Binding& binding_;
  std::deque<std::unique_ptr<Socket>> backlog_;
  Condition connected_;
};

Result<std::unique_ptr<Listener>> SimulatedNetwork::listen(const SimulatedHost& host, std::string address) {
  if (address.starts_with("0.0.0.0:")) address.replace(0, address.find(':'), host.name);
  Binding& binding = bindings_[address];
  if (binding.listener != nullptr) return make_error(ErrorCode::kAlreadyExists, "address {} is in use", address);
  binding.host = &host;
  return std::make_unique<StreamListener>(binding);
}

Task<Result<std::unique_ptr<Socket>>> SimulatedNetwork::connect(const SimulatedHost& host, std::string address) {
  const Binding& binding = bindings_[address];
  const Duration deadline = events_.get_time() + settings_.connect_timeout;
  const SimulatedHost& initial_target = binding.host == nullptr ? host : *binding.host;
  co_await sleep_for(generate_latency(host, initial_target) + generate_latency(initial_target, host));
  while (binding.host != nullptr && !(is_reachable(host, *binding.host) && is_reachable(*binding.host, host))) {
    if (events_.get_time() >= deadline) co_return make_error(ErrorCode::kUnavailable, "{} is unreachable", address);
    co_await sleep_for(kSynRetransmitInterval);
  }
  if (binding.listener == nullptr) co_return make_error(ErrorCode::kUnavailable, "{} refused the connection", address);
  const auto client = std::make_shared<Endpoint>();
  const auto server = std::make_shared<Endpoint>();
  client->host = &host;
  server->host = binding.host;
  if (connection_observer_) client->send_observer = connection_observer_(host, *binding.host);
  binding.listener->enqueue(std::make_unique<StreamSocket>(*this, server, client));
  co_return std::make_unique<StreamSocket>(*this, client, server);
}

void SimulatedNetwork::block_link(const SimulatedHost& source, const SimulatedHost& destination) {
  ++links_[{source.index, destination.index}].block_count;
}

void SimulatedNetwork::unblock_link(const SimulatedHost& source, const SimulatedHost& destination) {
  Link& link = links_[{source.index, destination.index}];
  if (link.block_count == 0 || --link.block_count > 0) return;
  for (const EndpointPointer& endpoint : open_endpoints_) {
    if (endpoint->host == &destination && endpoint->peer_host == &source) retransmit(endpoint);
    if (endpoint->host == &source && endpoint->peer_host == &destination) retransmit(endpoint->peer.lock());
  }
}

void SimulatedNetwork::set_link_delay(const SimulatedHost& source, const SimulatedHost& destination, Duration delay) {
  links_[{source.index, destination.index}].delay = delay;
}

void SimulatedNetwork::partition(const SimulatedHost& first, const SimulatedHost& second) {
  block_link(first, second);
  block_link(second, first);
}

void SimulatedNetwork::set_link_conditions(const SimulatedHost& host, const LinkConditions& conditions) {
  const HostLink previous = std::exchange(host_links_[host.index], {.conditions = conditions});
  if (previous.conditions.max_packet_bytes != 0) retransmit_all();
}

void SimulatedNetwork::heal() {
  links_.clear();
  retransmit_all();
}

void SimulatedNetwork::retransmit_all() {
  for (const EndpointPointer& endpoint : open_endpoints_) {
    retransmit(endpoint);
    if (const EndpointPointer peer = endpoint->peer.lock(); peer->is_closed) retransmit(peer);
  }
}

void SimulatedNetwork::reset_connections(const SimulatedHost& host) {
  for (const EndpointPointer& endpoint : open_endpoints_) {
    if (endpoint->host == &host || endpoint->peer_host == &host) endpoint->reset();
  }
}

void SimulatedNetwork::drop_connections(const SimulatedHost& host) {
  for (const EndpointPointer& endpoint : open_endpoints_) {
    if (endpoint->host != &host) continue;
    endpoint->is_dropped = true;
    endpoint->reset();
  }
}

SimulatedNetwork::Link SimulatedNetwork::get_link(const SimulatedHost& source, const SimulatedHost& destination) const {
  const auto link = links_.find({source.index, destination.index});
  return link == links_.end() ? Link{} : link->second;
}

bool SimulatedNetwork::is_reachable(const SimulatedHost& source, const SimulatedHost& destination) const {
  return destination.has_power && get_link(source, destination).block_count == 0;
}

Duration SimulatedNetwork::generate_latency(const SimulatedHost& source, const SimulatedHost& destination) {
  SeededRandom& random = events_.get_random();
  const Duration latency = random.generate_duration(settings_.latency) + get_link(source, destination).delay;
  const auto link = host_links_.find(source.index);
  if (link == host_links_.end() || link->second.conditions.max_jitter == 0s) return latency;
  return latency + Duration(random.generate_below(link->second.conditions.max_jitter.count()));
}

bool SimulatedNetwork::drops_packet(const Endpoint& receiver, size_t size_bytes) const {
  return std::ranges::any_of(std::array{receiver.host, receiver.peer_host}, [&](const SimulatedHost* host) {
    const auto link = host_links_.find(host->index);
    const size_t max_bytes = link == host_links_.end() ? 0 : link->second.conditions.max_packet_bytes;
    return max_bytes != 0 && size_bytes > max_bytes;
  });
}

Duration SimulatedNetwork::enqueue_bytes(const SimulatedHost& host, Duration HostLink::* idle_time, size_t size_bytes) {
  const auto entry = host_links_.find(host.index);
  if (entry == host_links_.end()) return {};
  HostLink& link = entry->second;
  Duration delay{};
  if (link.conditions.bytes_per_second != 0) {
    link.*idle_time = std::max(link.*idle_time, events_.get_time()) +
                      Duration(size_bytes * Duration(1s).count() / link.conditions.bytes_per_second);
    delay = link.*idle_time - events_.get_time();
  }
  if (link.conditions.loss_probability == 0) return delay;
  const auto packet_count = static_cast<double>(divide_rounding_up(size_bytes, kPacketBytes));
  SeededRandom& random = events_.get_random();
  const bool is_intact = random.generate_bool(std::pow(1 - link.conditions.loss_probability, packet_count));
  return is_intact ? delay : delay + random.generate_duration(kRetransmitDelay);
}

void SimulatedNetwork::transmit(const EndpointPointer& receiver, uint64_t end_offset, bool is_final) {
  const Duration time = events_.get_time();
  const size_t size_bytes = end_offset - std::exchange(receiver->transmitted_offset, end_offset);
  const Duration egress_delay = enqueue_bytes(*receiver->peer_host, &HostLink::egress_idle_time, size_bytes);
  const Duration delay =
      std::max(egress_delay, enqueue_bytes(*receiver->host, &HostLink::ingress_idle_time, size_bytes));
  receiver->last_arrival_time =
      std::max(receiver->last_arrival_time, time + delay + generate_latency(*receiver->peer_host, *receiver->host));
  events_.schedule(receiver->last_arrival_time - time, [this, receiver, end_offset, is_final] {
    events_.record_trace(end_offset);
    receiver->arrived_offset = end_offset;
    receiver->has_end_arrived = is_final;
    deliver(receiver);
  });
}

void SimulatedNetwork::deliver(const EndpointPointer& receiver) {
  if (!is_reachable(*receiver->peer_host, *receiver->host)) return;
  const EndpointPointer sender = receiver->peer.lock();
  if (receiver->is_closed || receiver->is_dropped) {
    if (sender == nullptr || sender->is_closed || receiver->arrived_offset == receiver->consumed_offset) return;
    const Duration delay = std::max(sender->last_arrival_time - events_.get_time(), Duration::zero());
    events_.schedule(delay + generate_latency(*receiver->host, *sender->host), [this, sender] {
      sender->has_reset_arrived = true;
      deliver(sender);
    });
    return;
  }
  if (receiver->is_reset) return;
  if (sender == nullptr || !sender->is_dropped) {
    if (receiver->dropped_offset && !drops_packet(*receiver, SIZE_MAX)) receiver->dropped_offset.reset();
    receiver->delivered_offset = std::min(receiver->arrived_offset, receiver->dropped_offset.value_or(UINT64_MAX));
    receiver->is_end_delivered = receiver->has_end_arrived && !receiver->dropped_offset;
  }
  receiver->is_reset = receiver->has_reset_arrived;
  receiver->changed.notify_all();
}

void SimulatedNetwork::retransmit(const EndpointPointer& receiver) {
  events_.schedule(events_.get_random().generate_duration(kRetransmitDelay), [this, receiver] { deliver(receiver); });
}

}  // namespace strew
