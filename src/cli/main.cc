// The entry point of the strew binary. syntax/ declares the commands, and docs/cli.md describes them.
#include "cli/syntax/command_groups.h"
#include "gateway/vhost/connection_holder.h"
#include "runtime/linux/device_helper.h"
#include "runtime/linux/process_setup.h"

int main(int argument_count, char** arguments) {
  if (argument_count == 3 && arguments[1] == strew::vhost::kHolderCommand) {
    return strew::vhost::run_connection_holder(static_cast<int>(std::strtol(arguments[2], nullptr, 10)));
  }
  if (argument_count == 2 && arguments[1] == strew::kDeviceHelperCommand) strew::run_device_helper();
  strew::raise_resource_limits();
  strew::CommandLine cli;
  // In the order of the help text.
  strew::add_local_commands(cli);
  strew::add_volume_commands(cli);
  strew::add_trash_commands(cli);
  strew::add_loss_commands(cli);
  strew::add_snapshot_commands(cli);
  strew::add_transfer_commands(cli);
  strew::add_disk_commands(cli);
  strew::add_machine_commands(cli);
  strew::add_rack_commands(cli);
  strew::add_placement_commands(cli);
  strew::add_upgrade_commands(cli);
  strew::add_tenant_commands(cli);
  strew::add_token_commands(cli);
  strew::add_key_commands(cli);
  strew::add_inspection_commands(cli);
  strew::add_setup_commands(cli);
  strew::add_role_commands(cli);
  return cli.run(argument_count, arguments);
}
