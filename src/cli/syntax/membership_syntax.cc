#include "cli/membership_commands.h"
#include "cli/syntax/command_groups.h"
#include "cli/upgrade_commands.h"

namespace strew {

void add_disk_commands(CommandLine& cli) {
  auto& membership_options = cli.get_options<MembershipOptions>();
  CLI::App& disk = cli.add_group("disk", "Manage disks");
  const auto add_by_id = [&](const char* name, const char* description, auto function) -> CLI::App& {
    CLI::App& command =
        cli.add_command(disk, name, description, cli.bind_config(function, membership_options, cli.get_format()));
    command.add_option("DISK_ID", membership_options.disk_id, "An ID from `strew disk list`")
        ->transform(make_decimal_validator())
        ->required();
    return command;
  };
  cli.add_command(disk, "list", "List the disks", cli.bind_config(list_disks, cli.get_format()));
  CLI::App& add = cli.add_command(disk, "add", "Add an empty device to a running node, and fill it",
                                  cli.bind_config(add_disk, membership_options, cli.get_format()));
  add.add_option("MACHINE", membership_options.machine_name, "A name from `strew machine list`")
      ->transform(make_label_transform())
      ->required();
  add.add_option("PATH", membership_options.path, "The absolute path of a block device or file on it")->required();
  CLI::App& drain = add_by_id("drain", "Copy a disk's data to other disks", drain_disk);
  drain.add_flag("--cancel", membership_options.cancel, "Use the disk again, and refill it");
  drain.add_flag("--wait", membership_options.wait, "Return when the disk can be removed")->excludes("--cancel");
  add_by_id("remove", "Remove a drained or dead disk, and erase it; this is final", remove_disk)
      .add_flag("--force", membership_options.force,
                "Discard the data of a failed or silent disk that is still needed");
  add_by_id("reweight", "Change a disk's share of the data", reweight_disk)
      .add_option("--weight", membership_options.weight, "As a size, at most the capacity; `capacity` is the default")
      ->type_name("SIZE")
      ->required();
  cli.add_command(disk, "rebalance", "Bring all disks to their weights, and all ranges within the rack limit",
                  cli.bind_config(rebalance_disks, membership_options, cli.get_format()))
      .add_flag("--wait", membership_options.wait, "Return when it is finished");
}

void add_machine_commands(CommandLine& cli) {
  auto& membership_options = cli.get_options<MembershipOptions>();
  CLI::App& machine = cli.add_group("machine", "Manage storage machines");
  const auto add_named = [&](const char* name, const char* description, auto function) -> CLI::App& {
    CLI::App& command =
        cli.add_command(machine, name, description, cli.bind_config(function, membership_options, cli.get_format()));
    command.add_option("NAME", membership_options.machine_name, "A name from `strew machine list`")
        ->transform(make_label_transform())
        ->required();
    return command;
  };
  cli.add_command(machine, "list", "List the machines", cli.bind_config(list_machines, cli.get_format()));
  add_named("check-stop", "Succeed only if the machine can be stopped safely now", check_machine_stop)
      .add_flag("--wait", membership_options.wait, "Wait until it can and, in maintenance, until it has restarted");
  CLI::App& maintain =
      add_named("maintain", "Begin maintenance: the machine's silence no longer fails its disks", begin_maintenance);
  maintain.add_flag("--force", membership_options.force, "Also if the machine cannot be stopped safely");
  maintain.add_flag("--wait", membership_options.wait, "Wait until it can be stopped safely")->excludes("--force");
  add_named("wait", "Wait for a change of the machine", wait_for_machine_restart)
      .add_flag("--restarted")
      ->description("Its node has started again since `machine maintain`, or else since this command")
      ->required();
  CLI::App& drain = add_named("drain", "Copy the data of all its disks to other machines", drain_machine);
  drain.add_flag("--cancel", membership_options.cancel, "Use its disks again, and refill them");
  drain.add_flag("--wait", membership_options.wait, "Return when its disks can be removed")->excludes("--cancel");
  add_named("resume", "End maintenance", end_maintenance);
  add_named("fail", "Rebuild a silent machine's data now, also during a mass silence", fail_machine);
}

void add_rack_commands(CommandLine& cli) {
  auto& membership_options = cli.get_options<MembershipOptions>();
  CLI::App& rack = cli.add_group("rack", "Maintain all storage machines of a rack at once");
  const auto add_named = [&](const char* name, const char* description, auto function) -> CLI::App& {
    CLI::App& command =
        cli.add_command(rack, name, description, cli.bind_config(function, membership_options, cli.get_format()));
    command.add_option("NAME", membership_options.machine_name, "A name from `strew rack list`")
        ->transform(make_label_transform())
        ->required();
    return command;
  };
  cli.add_command(rack, "list", "List the racks", cli.bind_config(list_racks, cli.get_format()));
  add_named("check-stop", "Succeed only if all of its machines can be stopped safely now", check_rack_stop)
      .add_flag("--wait", membership_options.wait, "Wait until they can and, in maintenance, until all have restarted");
  CLI::App& maintain = add_named("maintain", "Begin the maintenance of its machines", begin_rack_maintenance);
  maintain.add_flag("--force", membership_options.force, "Also if they cannot be stopped safely");
  maintain.add_flag("--wait", membership_options.wait, "Wait until they can be stopped safely")->excludes("--force");
  add_named("resume", "End the maintenance of its machines", end_rack_maintenance);
}

void add_placement_commands(CommandLine& cli) {
  auto& membership_options = cli.get_options<MembershipOptions>();
  CLI::App& placement = cli.add_group("placement", "Manage the placement map");
  cli.add_command(placement, "show", "Show the machine sets, and the chance that 5 lost machines hit a stripe",
                  cli.bind_config(show_placement, cli.get_format()));
  cli.add_command(placement, "rebalance", "Move all ranges into machine sets; without any so far, that moves most data",
                  cli.bind_config(rebalance_placement, membership_options, cli.get_format()))
      .add_flag("--wait", membership_options.wait, "Return when it is finished");
}

void add_upgrade_commands(CommandLine& cli) {
  CLI::App& upgrade = cli.add_group("upgrade", "Follow and end a rolling upgrade");
  cli.add_command(upgrade, "status", "Count the processes by role and version",
                  cli.bind_config(show_upgrade_status, cli.get_format()));
  cli.add_command(upgrade, "finalize", "Activate the new cluster version; after this there is no rollback",
                  cli.bind_config(finalize_upgrade, cli.get_format()));
}

}  // namespace strew
