// Stream sockets between simulated hosts, with the behavior of TCP.
//
// Invariants:
// - Bytes arrive in order, in arbitrary segments, and a sender blocks when the buffer is full. They arrive unchanged
//   unless set_bit_flip_probability was called.
// - A partition stalls a stream without losing bytes. The stream continues when the link is restored.
// - A host that loses power sends nothing, not even a reset. Once it is back, it resets a peer that sends to it.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "runtime/runtime.h"
#include "runtime/simulator/event_queue.h"

namespace strew {

struct NetworkSettings {
  DurationRange latency{20us, 200us};
  double segmentation_probability = 0.1;  // Of splitting a send, and of a short receive.
  size_t buffer_bytes = 256 * kKiB;       // Per connection and direction.
  Duration connect_timeout = 127s;
};

// The limits of one host's link, which apply in each direction.
struct LinkConditions {
  uint64_t bytes_per_second = 0;  // All connections queue for this bandwidth. 0 is unlimited.
  double loss_probability = 0;    // For each packet. A loss delays its stream until the retransmission.
  size_t max_packet_bytes = 0;    // A larger send stalls its stream until this is reset to 0.
  Duration max_jitter{};          // Each send of the host is delayed by a uniformly random part of it.
};

struct SimulatedHost {
  std::string name;
  size_t index = 0;
  bool has_power = true;
};

class SimulatedNetwork {
 public:
  // Is given the data of each send of one connection's client.
  using SendObserver = std::function<void(const BufferChain& data)>;
  // Is called for each new connection, and may return an empty function.
  using ConnectionObserver = std::function<SendObserver(const SimulatedHost& client, const SimulatedHost& server)>;

  SimulatedNetwork(EventQueue& events, NetworkSettings settings) : events_(events), settings_(settings) {}

  // Any string is an address. "0.0.0.0:PORT" stands for "HOST_NAME:PORT".
  Result<std::unique_ptr<Listener>> listen(const SimulatedHost& host, std::string address);
  Task<Result<std::unique_ptr<Socket>>> connect(const SimulatedHost& host, std::string address);

  // These affect one direction. Blocks nest: each needs its own unblock_link.
  void block_link(const SimulatedHost& source, const SimulatedHost& destination);
  void unblock_link(const SimulatedHost& source, const SimulatedHost& destination);
  void set_link_delay(const SimulatedHost& source, const SimulatedHost& destination, Duration delay);
  // Blocks both directions.
  void partition(const SimulatedHost& first, const SimulatedHost& second);
  void set_link_conditions(const SimulatedHost& host, const LinkConditions& conditions);
  // For each send on any connection, of one flipped bit that TCP's checksum misses.
  void set_bit_flip_probability(double probability) { bit_flip_probability_ = probability; }
  // Removes all blocks and delays.
  void heal();

  // Both ends of each connection of the host fail, and bytes in flight are lost.
  void reset_connections(const SimulatedHost& host);
  // The host's ends of its connections vanish without notice to the peers.
  void drop_connections(const SimulatedHost& host);

  // Retries stalled streams. Called when a host has power again.
  void retransmit_all();

  void set_connection_observer(ConnectionObserver observer) { connection_observer_ = std::move(observer); }

 private:
  struct Endpoint;
  class StreamSocket;
  class StreamListener;
  using EndpointPointer = std::shared_ptr<Endpoint>;
  struct Link {
    unsigned block_count = 0;
    Duration delay{};
  };
  struct HostLink {
    LinkConditions conditions;
    Duration egress_idle_time{};
    Duration ingress_idle_time{};
  };
  struct Binding {
    const SimulatedHost* host = nullptr;
    StreamListener* listener = nullptr;  // Null after the listener has closed.
  };

  Link get_link(const SimulatedHost& source, const SimulatedHost& destination) const;
  bool is_reachable(const SimulatedHost& source, const SimulatedHost& destination) const;
  Duration generate_latency(const SimulatedHost& source, const SimulatedHost& destination);
  bool drops_packet(const Endpoint& receiver, size_t size_bytes) const;
  // Returns the time until size_bytes more have passed one direction of the host's link.
  Duration enqueue_bytes(const SimulatedHost& host, Duration HostLink::* idle_time, size_t size_bytes);
  void transmit(const EndpointPointer& receiver, uint64_t end_offset, bool is_final);
  void deliver(const EndpointPointer& receiver);
  void retransmit(const EndpointPointer& receiver);

  EventQueue& events_;
  NetworkSettings settings_;
  std::map<std::pair<size_t, size_t>, Link> links_;
  std::map<size_t, HostLink> host_links_;
  std::map<std::string, Binding> bindings_;
  std::list<EndpointPointer> open_endpoints_;
  ConnectionObserver connection_observer_;
  double bit_flip_probability_ = 0;
};

}  // namespace strew
