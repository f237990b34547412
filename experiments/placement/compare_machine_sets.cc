// Compares maps with and without machine sets through failures, replacements, drains and expansions. Prints the tables
// of journal/design/machine-sets.md. Arguments: the machine count, the rack count, and "sets" or "random".
#include <fmt/format.h>

#include <ctime>

#include "tests/unit/placement/map_model.h"

namespace strew {
namespace {

// Applies change, which returns the moved disks' worth of data, and prints the result.
void print_step(std::string_view name, MapModel& model, const std::function<double()>& change) {
  const std::clock_t start_time = std::clock();
  const double moved_disk_count = change();
  const double cpu_seconds = static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
  const MapModel::Quality quality = model.measure_quality();
  fmt::print("| {} | {} | {:.4f}% | {:.3f}, {:.3f} | {:.1f}% | {:.2f} | {:.1f} |\n", name, quality.set_count,
             100 * quality.loss_probability, quality.mean_busiest_sender, quality.max_busiest_sender,
             100 * quality.max_fill_error, moved_disk_count, cpu_seconds);
  STREW_CHECK(quality.invalid_range_count == 0);
  (void)std::fflush(stdout);
}

void compare_changes(const MapModel::Shape& shape) {
  fmt::print("| Change | Sets | 5 lost | Busiest sender: mean, worst disk | Fill error | Moved disks | CPU s |\n");
  const std::clock_t start_time = std::clock();
  const MapModel initial(shape);
  fmt::print("The first map took {:.1f} s.\n", static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC);
  MapModel model = initial;
  const auto run_change = [&](std::string_view name, const std::function<void()>& change) {
    print_step(name, model, [&] {
      change();
      return model.rebalance();
    });
  };
  const auto run_removal = [&](std::string_view name, const std::function<void()>& remove) {
    print_step(name, model = initial, [&] {
      remove();
      return 0;
    });
  };
  const auto add_machines = [&](uint32_t count) {
    while (count-- != 0) model.add_machine();
  };
  run_removal("First map", [] {});
  std::vector<MachineId> machines;
  run_removal("50 disks rebuilt, one after another", [&] {
    std::set<DiskId> ids;
    for (uint64_t key = 0; ids.size() < 50; ++key) {
      const DiskId id{static_cast<uint32_t>(1 + hash_pair(key, 0) % (shape.machine_count * shape.disks_per_machine))};
      if (!ids.insert(id).second) continue;
      model.remove_disks({id});
      machines.push_back(model.get_disk(id).machine);
    }
  });
  run_change("... and replaced", [&] {
    for (const MachineId machine : machines) model.add_disk(machine);
  });
  run_change("... and `disk rebalance`", [&] { model.mark_all_disks(); });
  run_removal("A machine rebuilt", [&] { model.remove_disks(model.list_disks(MachineId{1})); });
  const MapModel rebuilt = model;
  run_change("... and replaced", [&] { add_machines(1); });
  model = rebuilt;
  run_change("... or `disk rebalance`", [&] { model.mark_all_disks(); });
  run_removal("A machine drained", [&] { model.remove_disks(model.list_disks(MachineId{1}), true); });
  model = initial;
  run_change("A disk added", [&] { model.add_disk(MachineId{1}); });
  model = initial;
  run_change("A disk added to each machine", [&] {
    for (uint32_t number = 1; number <= shape.machine_count; ++number) model.add_disk(MachineId{number});
  });
  for (const uint32_t count : {1U, shape.machine_count / 10, shape.machine_count}) {
    model = initial;
    run_change(fmt::format("{} machines added", count), [&] { add_machines(count); });
  }
  if (!shape.has_sets) print_step("`placement rebalance`", model = initial, [&] { return model.rebalance(true); });
  MapModel::Shape mixed_shape = shape;
  mixed_shape.has_mixed_weights = true;
  print_step("First map, machines of 1, 1.5 and 2 times the weight", model = MapModel(mixed_shape), [] { return 0; });
  run_change("... and a tenth more", [&] { add_machines(shape.machine_count / 10); });
}

}  // namespace
}  // namespace strew

int main(int argc, char** argv) {
  if (argc != 4) {
    fmt::print(stderr, "usage: compare_machine_sets MACHINE_COUNT RACK_COUNT sets|random\n");
    return 2;
  }
  strew::compare_changes({.machine_count = static_cast<uint32_t>(std::stoul(argv[1])),
                          .rack_count = static_cast<uint32_t>(std::stoul(argv[2])),
                          .has_sets = std::string_view(argv[3]) == "sets"});
}
