#include "cli/gateway_commands.h"
#include "cli/gateway_reload.h"
#include "cli/key_commands.h"
#include "cli/roles.h"
#include "cli/syntax/command_groups.h"

namespace strew {
namespace {

// Without one of these, `strew gateway` runs the role.
void add_gateway_commands(CommandLine& cli, CLI::App& gateway) {
  auto& key_options = cli.get_options<KeyOptions>();
  auto& gateway_name = cli.create_value<std::string>();
  const auto make_listen_optional = [&gateway](size_t) { gateway.get_option("--listen")->required(false); };
  gateway.require_subcommand(0, 1);
  cli.add_command(gateway, "list", "List the gateways", cli.bind_config(list_gateways, cli.get_format()))
      .preparse_callback(make_listen_optional);
  CLI::App& key = cli.add_command(gateway, "key",
                                  "Write a revocable key file for one gateway, which opens neither the API nor etcd",
                                  cli.bind_cluster_key(write_gateway_key, key_options, cli.get_format()));
  key.preparse_callback(make_listen_optional);
  key.add_option("NAME", key_options.gateway_name, "The name of the gateway")
      ->transform(make_label_transform())
      ->required();
  key.add_option("FILE", key_options.path, "It takes the place of cluster.key on that machine")->required();
  cli.add_command(gateway, "revoke", "Refuse a gateway's key from now on",
                  cli.bind_config(revoke_gateway_key, key_options, cli.get_format()))
      .preparse_callback(make_listen_optional)
      ->add_option("NAME", key_options.gateway_name, "A name from `strew key status`")
      ->transform(make_label_transform())
      ->required();
  const auto add_named = [&](const char* name, const char* description, CommandLine::Action action) {
    cli.add_command(gateway, name, description, std::move(action))
        .preparse_callback(make_listen_optional)
        ->add_option("NAME", gateway_name, "A name from `strew gateway list`")
        ->transform(make_label_transform())
        ->required();
  };
  add_named("maintain", "Begin maintenance: the gateway's silence no longer lowers health or raises a warning",
            cli.bind_config(set_gateway_maintenance, gateway_name, cli.create_value(true), cli.get_format()));
  add_named("resume", "End maintenance",
            cli.bind_config(set_gateway_maintenance, gateway_name, cli.create_value(false), cli.get_format()));
  add_named("remove", "Forget a retired gateway", cli.bind_config(remove_gateway, gateway_name, cli.get_format()));
}

}  // namespace

void add_role_commands(CommandLine& cli) {
  auto& role_options = cli.get_options<RoleOptions>();
  const auto add_address = [](CLI::App& command, const char* option, std::string& field, const char* description) {
    return command.add_option(option, field, description)->type_name("ADDRESS");
  };
  const auto add_role = [&](const char* name, const char* description, auto function) -> CLI::App& {
    CLI::App& command = cli.add_command(cli.get_root(), name, description,
                                        function == run_gateway ? cli.bind_config(function, role_options)
                                                                : cli.bind_cluster_key(function, role_options));
    command.add_option("--name", role_options.name, "Unique among the processes of this role [default: the host name]");
    add_address(command, "--listen", role_options.listen_address, "HOST:PORT for the cluster's own traffic")
        ->required();
    add_address(command, "--advertise", role_options.advertised_address, "Where others connect [default: --listen]");
    command
        .add_option("--state-directory", role_options.state_directory,
                    "For its copy of the data key, and a gateway's ID")
        ->type_name("DIR");
    command.add_option("--emulation-file", role_options.emulation_file, "For tests: apply the faults in this file")
        ->type_name("FILE");
    return command;
  };
  CLI::App& node = add_role("node", "Serve the disks of a storage machine", run_node);
  node.add_option("--disk", role_options.disk_paths, "A block device or file")->type_name("PATH")->required();
  node.add_option("--rack", role_options.rack, "The label of the machine's rack")->type_name("NAME");
  node.add_option("--runtime-directory", role_options.runtime_directory,
                  "Lets it serve after a restart in a control outage")
      ->type_name("DIR");
  node.add_flag("--force", role_options.force_format, "Format disks that hold foreign data, which destroys it");
  node.add_flag("--benchmark-iterations", role_options.profiles_iterations,
                "For benchmarks: on SIGUSR1, log the CPU time of the main thread's iterations");
  CLI::App& gateway = add_role("gateway", "Serve volumes over NBD and NVMe/TCP", run_gateway);
  add_address(gateway, "--nbd-listen", role_options.nbd_listen_address, "HOST:PORT or unix:PATH")
      ->capture_default_str();
  gateway.add_flag("--nbd-tls", role_options.requires_nbd_tls, "Require TLS, and a volume's credentials to open it");
  gateway
      .add_flag("--nbd-allow-plaintext", role_options.allows_nbd_plaintext,
                "Listen beyond loopback without TLS, which lets every client open every volume")
      ->excludes("--nbd-tls");
  gateway.add_option("--vhost-directory", role_options.vhost_directory, "Also serve vhost-user-blk, on sockets there")
      ->type_name("DIR");
  add_address(gateway, "--nbd-advertise", role_options.nbd_advertised_address,
              "For volume URIs [default: --nbd-listen]");
  add_address(gateway, "--nvme-listen", role_options.nvme_listen_address,
              "Also serve attached hosts over NVMe/TCP, at HOST:PORT");
  add_address(gateway, "--nvme-advertise", role_options.nvme_advertised_address,
              "The portal for hosts [default: --nvme-listen]");
  gateway
      .add_option("--benchmark-disks", role_options.benchmark_disks,
                  "For benchmarks: write chunks only into the placement ranges that contain these disks")
      ->transform(make_decimal_validator())
      ->delimiter(',')
      ->type_name("ID,...");
  gateway.add_option(kCheckReloadOption, role_options.checked_cluster_version)->group("");
  gateway.add_option(kReloadStateOption, role_options.reload_state_descriptor)->group("");
  add_gateway_commands(cli, gateway);
  CLI::App& controller = add_role("controller", "Run one of the controllers", run_controller);
  add_address(controller, "--api-listen", role_options.api_listen_address, "HOST:PORT of the HTTP API")->required();
}

}  // namespace strew
