#include "cli/access_commands.h"
#include "cli/init_command.h"
#include "cli/key_file.h"
#include "cli/membership_commands.h"
#include "cli/recover_command.h"
#include "cli/status_commands.h"
#include "cli/syntax/command_groups.h"
#include "cli/top_command.h"
#include "cli/verify_command.h"

namespace strew {

void add_inspection_commands(CommandLine& cli) {
  auto& watch = cli.create_value<bool>();
  auto& thread_count = cli.create_value<uint32_t>(4);
  cli.add_command(cli.get_root(), "status", "Show the health of the cluster",
                  cli.bind_config(show_status, cli.get_format()));
  cli.add_command(cli.get_root(), "df", "Show what the space is used for",
                  cli.bind_config(show_space, cli.get_format()));
  auto& top_options = cli.get_options<TopOptions>();
  CLI::App& top =
      cli.add_command(cli.get_root(), "top", "Show the I/O of the busiest volumes, every second on a terminal",
                      cli.bind_config(show_top_volumes, top_options, cli.get_format()));
  top.add_option("--sort", top_options.sort_key, "iops, bandwidth, latency or throttled")
      ->type_name("KEY")
      ->capture_default_str();
  top.add_option("--limit", top_options.row_count, "The number of volumes")
      ->transform(make_decimal_validator())
      ->type_name("N")
      ->capture_default_str();
  top.add_option("--tenant", top_options.tenant, "Only this tenant's volumes")->type_name("TENANT");
  top.add_flag("--once", top_options.is_single_sample, "Print one sample, also on a terminal");
  CLI::App& repair = cli.add_group("repair", "Inspect repair");
  cli.add_command(repair, "status", "Show the progress of repair",
                  cli.bind_config(show_repair_status, watch, cli.get_format()))
      .add_flag("--watch", watch, "Repeat every second until health is ok");
  cli.add_command(cli.get_root(), "verify", "Read all fragments of all volumes from the disks and check them",
                  cli.bind_cluster_key(verify_cluster, thread_count, cli.get_format()))
      .add_option("--threads", thread_count, "Threads that read and check")
      ->transform(make_decimal_validator())
      ->capture_default_str()
      ->check(CLI::Range(1, 256));
}

void add_setup_commands(CommandLine& cli) {
  auto& membership_options = cli.get_options<MembershipOptions>();
  auto& access_options = cli.get_options<AccessOptions>();
  auto& init_options = cli.get_options<InitOptions>();
  auto& is_token_read_only = cli.create_value<bool>();
  CLI::App& init =
      cli.add_command(cli.get_root(), "init", "Write the config and key of a cluster on separate machines",
                      [&cli, &init_options] { return initialize_cluster(init_options, cli.get_format()); });
  init.add_option("DIR", init_options.directory, "Where to write strew.toml and cluster.key")->required();
  init.add_option("--controllers", init_options.controller_hosts, "The hosts of the controllers")
      ->type_name("HOST,...")
      ->delimiter(',')
      ->required();
  init.add_option("--etcd", init_options.etcd_endpoints, "[default: port 2379 of the controllers' hosts]")
      ->type_name("URL,...")
      ->delimiter(',');
  init.add_option("--machines", init_options.machine_count, "Machines to wait for before data is placed [default: 12]")
      ->type_name("N");
  cli.add_command(cli.get_root(), "recover", "Refill an empty or outdated etcd from the running nodes",
                  cli.bind_cluster_key(recover_cluster, membership_options.force, cli.get_format()))
      .add_flag("--force", membership_options.force,
                "Also if more than 4 holders of the control state will not return");
  cli.add_command(cli.get_root(), "ca-certificate",
                  "Print the CA certificate with which clients verify the API and the gateways",
                  cli.bind_cluster_key(print_ca_certificate, cli.get_format()));
  cli.add_command(cli.get_root(), "etcd-certificate", "Write a certificate for the members in cluster.etcd_endpoints",
                  cli.bind_cluster_key(write_etcd_certificate, access_options.directory, cli.get_format()))
      .add_option("DIR", access_options.directory, "Where to write ca-cert.pem, server-cert.pem and server-key.pem")
      ->required();
  cli.add_command(
         cli.get_root(), "api-token", "Print the bearer token of the HTTP API",
         cli.bind_cluster_key([&cli, &is_token_read_only](const Config& config) {
           const Secret key = config.cluster_key.get_keys().active;
           const std::string token = is_token_read_only ? derive_read_only_api_token(key) : derive_api_token(key);
           fmt::print("{}\n", cli.get_format() == OutputFormat::kJson ? serialize_json({{"token", token}}) : token);
           return Result<>();
         }))
      .add_flag("--read-only", is_token_read_only, "The token for monitoring, which can change nothing");
}

}  // namespace strew
