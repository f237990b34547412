#pragma once

#include "protocol/journal_service.pb.h"

namespace strew {

inline void add_volume_traffic(wire::VolumeTraffic& total, const wire::VolumeTraffic& added) {
  total.set_read_count(total.read_count() + added.read_count());
  total.set_read_bytes(total.read_bytes() + added.read_bytes());
  total.set_write_count(total.write_count() + added.write_count());
  total.set_written_bytes(total.written_bytes() + added.written_bytes());
  total.set_read_latency_us(total.read_latency_us() + added.read_latency_us());
  total.set_write_latency_us(total.write_latency_us() + added.write_latency_us());
  total.set_throttled_us(total.throttled_us() + added.throttled_us());
}

}  // namespace strew
