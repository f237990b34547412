#include "gateway/vhost/kept_device.h"

namespace strew::vhost {
namespace {

void restore_queue(const wire::KeptVhostConnection::Queue& kept, DeviceQueue& queue) {
  queue.size = kept.size();
  queue.addresses = {kept.descriptor_address(), kept.used_address(), kept.available_address()};
  queue.is_enabled = kept.is_enabled();
  queue.initial_available_index = kept.initial_available_index();
  queue.initial_used_event = kept.initial_used_event();
  queue.base_index = kept.base_index();
  queue.interrupt_event = take_kept_descriptor(kept.interrupt_event());
  if (kept.kick_event() != 0) queue.kick_event = std::make_shared<FileDescriptor>(kept.kick_event());
}

}  // namespace

void save_device(const ClientConfiguration& client, const DeviceState& device, wire::KeptThread& thread,
                 wire::KeptVhostConnection& kept) {
  const auto keep_file = [&](const FileDescriptor& file) { return frontend::keep_descriptor(thread, file.get()); };
  kept.set_backend_channel(keep_file(client.backend_channel));
  kept.set_features(client.features);
  for (size_t index = 0; index < client.region_files.size(); ++index) {
    const RegionDescription& description = client.memory_table.regions[index];
    wire::KeptVhostConnection::Region& region = *kept.add_regions();
    region.set_file(keep_file(client.region_files[index]));
    region.set_guest_address(description.guest_address);
    region.set_size_bytes(description.size_bytes);
    region.set_client_address(description.client_address);
    region.set_file_offset(description.file_offset);
  }
  kept.set_log_file(keep_file(client.log_file));
  kept.set_log_size_bytes(client.log.size_bytes);
  kept.set_log_file_offset(client.log.file_offset);
  kept.set_is_log_mapped(device.memory.has_log());
  for (const auto& [index, queue] : device.queues) {
    wire::KeptVhostConnection::Queue& saved = *kept.add_queues();
    saved.set_index(index);
    saved.set_size(queue.size);
    saved.set_descriptor_address(queue.addresses.descriptors);
    saved.set_used_address(queue.addresses.used);
    saved.set_available_address(queue.addresses.available);
    saved.set_is_enabled(queue.is_enabled);
    if (queue.ring) saved.set_kick_event(keep_file(*queue.kick_event));
    saved.set_interrupt_event(keep_file(queue.interrupt_event));
    saved.set_initial_available_index(queue.initial_available_index);
    saved.set_initial_used_event(queue.initial_used_event);
    saved.set_base_index(queue.base_index);
  }
  kept.set_is_suspended(device.is_suspended);
  kept.set_has_started(client.has_started);
  kept.set_has_stopped_queue(client.has_stopped_queue);
  kept.set_is_new_client(client.is_new_client);
  kept.set_capacity_bytes(device.capacity.size_bytes);
}

Result<> restore_device(const wire::KeptVhostConnection& kept, Runtime& runtime, ClientConfiguration& client,
                        DeviceState& device) {
  STREW_CHECK(std::cmp_less_equal(kept.regions_size(), kMaxRegionCount));
  client.backend_channel = take_kept_descriptor(kept.backend_channel());
  client.features = kept.features();
  for (const wire::KeptVhostConnection::Region& region : kept.regions()) {
    client.memory_table.regions[client.memory_table.region_count++] = {region.guest_address(), region.size_bytes(),
                                                                       region.client_address(), region.file_offset()};
    client.region_files.push_back(take_kept_descriptor(region.file()));
  }
  client.log = {kept.log_size_bytes(), kept.log_file_offset()};
  client.log_file = take_kept_descriptor(kept.log_file());
  client.has_started = kept.has_started();
  client.has_stopped_queue = kept.has_stopped_queue();
  client.is_new_client = kept.is_new_client();
  device.requires_log = (kept.features() & kLogFeature) != 0;
  device.requires_enabling = (kept.features() & kProtocolFeature) != 0;
  device.is_suspended = kept.is_suspended();
  device.capacity.size_bytes = kept.capacity_bytes();
  for (const wire::KeptVhostConnection::Queue& queue : kept.queues())
    restore_queue(queue, device.queues[queue.index()]);

  for (size_t index = 0; index < client.region_files.size(); ++index) {
    RETURN_IF_ERROR(device.memory.add_region(client.memory_table.regions[index], client.region_files[index].get()));
  }
  // Opening a ring writes to it, so the log comes first.
  if (kept.is_log_mapped()) {
    RETURN_IF_ERROR(device.memory.set_log(client.log_file.get(), client.log.file_offset, client.log.size_bytes));
  }
  for (auto& [index, queue] : device.queues) {
    if (queue.kick_event == nullptr) continue;
    ASSIGN_OR_RETURN(queue.ring,
                     Virtqueue::open(device.memory, queue.addresses, queue.size, runtime.generate_random()));
  }
  return {};
}

}  // namespace strew::vhost
