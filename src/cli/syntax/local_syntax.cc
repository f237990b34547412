#include <sys/stat.h>

#include "cli/local/local_commands.h"
#include "cli/syntax/command_groups.h"

namespace strew {
namespace {

CLI::App& add_local_command(CommandLine& cli, CLI::App& local, const std::string& name, const std::string& description,
                            Result<> (*function)(const LocalOptions&, OutputFormat)) {
  auto& local_options = cli.get_options<LocalOptions>();
  CLI::App& command = cli.add_command(local, name, description, [&cli, &local_options, function] {
    ::umask(::umask(0) | S_IWOTH);  // Write access to a socket of the cluster opens its volumes.
    return function(local_options, cli.get_format());
  });
  command.add_option("DIR", local_options.directory, "The directory of the cluster")->required();
  return command;
}

void add_up_options(CommandLine& cli, CLI::App& up) {
  auto& local_options = cli.get_options<LocalOptions>();
  const auto add_setting = [&](const char* option, const char* setting, const char* type, const char* description) {
    const auto store = [&local_options, setting](const std::string& text) { local_options.overrides[setting] = text; };
    up.add_option_function<std::string>(option, store, description)->type_name(type);
  };
  add_setting("--machines", "local.machines", "N", "Storage machines, at least 12 [default: 16]");
  add_setting("--disks-per-machine", "local.disks_per_machine", "N", "Disk files per machine [default: 2]");
  add_setting("--disk-size", "local.disk_size", "SIZE", "Size of each disk file [default: 1G]");
  add_setting("--gateways", "local.gateways", "N", "Gateways [default: 2]");
  add_setting("--racks", "local.racks", "N", "Spread the machines over this many rack labels [default: none]");
  add_setting("--base-port", "local.base_port", "N", "First of the consecutive ports [default: any free ones]");
  add_setting("--nbd-transport", "local.nbd_transport", "tcp|unix|tls", "How gateways serve NBD [default: unix]");
  add_setting("--disk-grace-period", "controller.disk_grace_period", "DURATION", "Until a silent disk has failed");
  add_setting("--machine-grace-period", "controller.machine_grace_period", "DURATION",
              "Until a silent machine has failed");
  add_setting("--ranges-per-disk", "controller.ranges_per_disk", "N", "Size of the placement map");
  add_setting("--write-timeout", "gateway.write_timeout", "DURATION", "Until a write that cannot be stored fails");
  const auto store_assignments = [&local_options](const std::vector<std::string>& assignments) {
    for (const std::string& assignment : assignments) {
      const size_t index = assignment.find('=');
      local_options.overrides[assignment.substr(0, index)] =
          index == std::string::npos ? "" : assignment.substr(index + 1);
    }
  };
  up.add_option_function<std::vector<std::string>>("--set", store_assignments, "Any setting of strew.toml")
      ->type_name("SECTION.KEY=VALUE")
      ->allow_extra_args(false);
  up.add_flag("--prewrite", local_options.prewrite_disks, "Fill new disk files with zeros, for faster durable writes");
}

void add_degrade_command(CommandLine& cli, CLI::App& local) {
  auto& local_options = cli.get_options<LocalOptions>();
  CLI::App& degrade =
      add_local_command(cli, local, "degrade", "Slow down one node; without options, restore it", degrade_local_node);
  degrade.add_option("NODE", local_options.node_name, "A name as in `strew local list`")->required();
  degrade.add_option("--link-bandwidth", local_options.link_bandwidth, "Per second and direction")->type_name("SIZE");
  degrade.add_option("--loss-percent", local_options.loss_percent, "Of its packets")
      ->transform(make_decimal_validator())
      ->check(CLI::Range(0, 100));
  degrade.add_option("--max-packet-size", local_options.max_packet_size, "Larger packets are dropped")
      ->type_name("SIZE");
  degrade.add_option("--processor-percent", local_options.processor_percent, "The share of the time in which it runs")
      ->transform(make_decimal_validator())
      ->check(CLI::Range(1, 100));
}

void add_partition_commands(CommandLine& cli, CLI::App& local) {
  auto& local_options = cli.get_options<LocalOptions>();
  CLI::App& partition =
      add_local_command(cli, local, "partition", "Block traffic between two sets of processes", set_local_partition);
  const auto add_side = [&](const char* option, std::vector<std::string>& names) {
    partition.add_option(option, names, "Nodes, gateways or controllers")
        ->type_name("NAME,...")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->required();
  };
  add_side("--from", local_options.source_names);
  add_side("--to", local_options.destination_names);
  partition.add_flag("--one-way", local_options.is_one_way, "Block only what --from sends to --to");
  add_local_command(cli, local, "heal", "End the partition", set_local_partition);
}

}  // namespace

void add_local_commands(CommandLine& cli) {
  auto& local_options = cli.get_options<LocalOptions>();
  CLI::App& local = cli.add_group("local", "Run a whole cluster on this machine");
  add_up_options(cli,
                 add_local_command(cli, local, "up", "Create or restart a cluster, and wait until it can take writes",
                                   start_local_cluster));
  add_local_command(cli, local, "down", "Stop all processes and keep the data", stop_local_cluster);
  add_local_command(cli, local, "list", "List the processes", list_local_processes);
  add_local_command(cli, local, "start", "Start processes that have exited", start_local_processes)
      .add_option("NAME", local_options.process_names, "Names as in `strew local list`")
      ->required();
  add_local_command(cli, local, "add-machine", "Add a storage machine to the running cluster", add_local_machine);
  CLI::App& add_disk =
      add_local_command(cli, local, "add-disk", "Add a new disk file to a running node", add_local_disk);
  add_disk.add_option("NODE", local_options.node_name, "A name as in `strew local list`")->required();
  add_disk.add_option("--size", local_options.disk_size, "[default: that of the other disks]")->type_name("SIZE");
  CLI::App& throttle = add_local_command(cli, local, "throttle", "Limit the bandwidth of nodes", set_local_throttle);
  const auto add_bandwidth = [&](const char* option, std::optional<std::string>& field, const char* description) {
    const auto store = [&field](const std::string& text) { field = text; };
    throttle.add_option_function<std::string>(option, store, description)->type_name("SIZE");
  };
  add_bandwidth("--disk-bandwidth", local_options.disk_bandwidth, "Per second and disk; 0 is unlimited");
  add_bandwidth("--link-bandwidth", local_options.link_bandwidth, "Per second, machine and direction; 0 is unlimited");
  CLI::App& fault = add_local_command(cli, local, "fault", "Inject a disk fault", set_local_fault);
  fault.add_option("DISK_ID", local_options.disk, "An ID or a path from `strew disk list`")->required();
  fault
      .add_option("FAULT", local_options.fault,
                  "fail (EIO), pause (I/O hangs), slow (1 s per request), unreadable or resume")
      ->required();
  fault
      .add_option("--offset", local_options.fault_offset,
                  "For unreadable: the sector that fails reads until it is written")
      ->type_name("SIZE");
  fault.add_option("--delay", local_options.disk_delay, "For slow: the time added to each request, instead of 1 s")
      ->type_name("DURATION");
  fault.add_option("--bandwidth", local_options.disk_bandwidth, "For slow: the disk's bytes per second")
      ->type_name("SIZE");
  add_degrade_command(cli, local);
  add_partition_commands(cli, local);
}

}  // namespace strew
