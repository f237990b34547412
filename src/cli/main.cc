// The command line of the strew binary. It only declares options and calls one command. docs/cli.md describes them.
#include <sys/stat.h>

#include <CLI/CLI.hpp>
#include <functional>

#include "base/version.h"
#include "cli/access_commands.h"
#include "cli/argument_forms.h"
#include "cli/attachment_commands.h"
#include "cli/gateway_commands.h"
#include "cli/init_command.h"
#include "cli/key_commands.h"
#include "cli/key_file.h"
#include "cli/local/local_commands.h"
#include "cli/loss_commands.h"
#include "cli/membership_commands.h"
#include "cli/quantities.h"
#include "cli/recover_command.h"
#include "cli/roles.h"
#include "cli/snapshot_commands.h"
#include "cli/status_commands.h"
#include "cli/token_commands.h"
#include "cli/trash_commands.h"
#include "cli/upgrade_commands.h"
#include "cli/verify_command.h"
#include "cli/vhost_command.h"
#include "cli/volume_commands.h"
#include "gateway/vhost/connection_holder.h"
#include "protocol/label.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/process_setup.h"

namespace strew {
namespace {

constexpr int kUsageExitCode = 2;

// CLI11 would read 010 as octal.
CLI::Validator make_decimal_validator() {
  const auto normalize_number = [](std::string& text) -> std::string {
    const Result<uint32_t> number = parse_count(text, 0, UINT32_MAX);
    if (!number) return number.error().message;
    text = std::to_string(*number);
    return {};
  };
  return {normalize_number, ""};
}

CLI::Validator make_label_transform() {
  const auto trim_text = [](std::string& text) {
    text = trim_label(text);
    return std::string();
  };
  return {trim_text, ""};
}

class CommandLine {
 public:
  CommandLine() {
    app_.set_version_flag("--version", fmt::format("strew {}", get_version()));
    app_.require_subcommand(0, 1);
    add_common_options(app_);
    add_local_commands();
    add_volume_commands();
    add_trash_commands();
    add_loss_commands();
    add_snapshot_commands();
    add_disk_commands();
    add_machine_commands();
    add_placement_commands();
    add_upgrade_commands();
    add_token_commands();
    add_key_commands();
    add_inspection_commands();
    add_setup_commands();
    add_role_commands();
    add_completion_command();
  }

  int run(int argument_count, char** arguments) {
    try {
      app_.parse(argument_count, arguments);
    } catch (const CLI::ParseError& error) {
      const auto message = error.get_exit_code() != 0 ? describe_unknown_command(app_) : std::nullopt;
      if (message) fmt::print(stderr, "strew: {}\n", *message);
      return !message && app_.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitCode;
    }
    if (!action_) {
      fmt::print(stderr, "{}", app_.help());
      return kUsageExitCode;
    }
    const Result<> result = action_();
    if (result) return EXIT_SUCCESS;
    fmt::print(stderr, "strew: {}\n", result.error().message);
    return EXIT_FAILURE;
  }

 private:
  using Action = std::function<Result<>()>;

  // They are valid before and after each subcommand name.
  void add_common_options(CLI::App& command) {
    command.add_option("--config", config_path_, "The cluster's config file [default: $STREW_CONFIG]")
        ->type_name("FILE");
    command.add_flag_callback("--json", [this] { format_ = OutputFormat::kJson; }, "Print JSON");
  }

  CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description, Action action = {}) {
    CLI::App& command = *parent.add_subcommand(name, description);
    add_common_options(command);
    add_short_alias(command);
    if (action)
      command.callback([this, action] {
        if (!action_) action_ = action;
      });  // The innermost command is first.
    return command;
  }

  Result<Config> load_selected_config() const {
    const char* variable = std::getenv("STREW_CONFIG");
    const std::string path = config_path_.empty() && variable != nullptr ? variable : config_path_;
    if (path.empty()) return make_error(ErrorCode::kInvalidArgument, "give --config FILE or set STREW_CONFIG");
    const char* token = std::getenv("STREW_TOKEN");
    const std::string api_token = token != nullptr ? trim_label(token) : "";
    if (!std::ranges::all_of(api_token, [](char character) { return std::isgraph(character & UINT8_MAX) != 0; })) {
      return make_error(ErrorCode::kInvalidArgument, "STREW_TOKEN must be one token from `strew token create`");
    }
    return load_config(path, api_token);
  }

  // The options are read when the action runs, after parsing.
  template <typename Function, typename... Options>
  Action bind_config(Function function, const Options&... options) {
    return [this, function, &options...]() -> Result<> {
      ASSIGN_OR_RETURN(const Config config, load_selected_config());
      return function(config, options...);
    };
  }

  // For a command that a token does not suffice for.
  template <typename Function, typename... Options>
  Action bind_cluster_key(Function function, const Options&... options) {
    const auto call_with_key = [function](const Config& config, const Options&... arguments) -> Result<> {
      return config.key_status ? function(config, arguments...) : config.key_status;
    };
    return bind_config(call_with_key, options...);
  }

  CLI::App& add_local_command(CLI::App& local, const std::string& name, const std::string& description,
                              Result<> (*function)(const LocalOptions&, OutputFormat)) {
    CLI::App& command = add_command(local, name, description, [this, function] {
      ::umask(::umask(0) | S_IWOTH);  // Write access to a socket of the cluster opens its volumes.
      return function(local_, format_);
    });
    command.add_option("DIR", local_.directory, "The directory of the cluster")->required();
    return command;
  }

  void add_up_options(CLI::App& up) {
    const auto add_setting = [&](const char* option, const char* setting, const char* type, const char* description) {
      const auto store = [this, setting](const std::string& text) { local_.overrides[setting] = text; };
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
    const auto store_assignments = [this](const std::vector<std::string>& assignments) {
      for (const std::string& assignment : assignments) {
        const size_t index = assignment.find('=');
        local_.overrides[assignment.substr(0, index)] = index == std::string::npos ? "" : assignment.substr(index + 1);
      }
    };
    up.add_option_function<std::vector<std::string>>("--set", store_assignments, "Any setting of strew.toml")
        ->type_name("SECTION.KEY=VALUE")
        ->allow_extra_args(false);
    up.add_flag("--prewrite", local_.prewrite_disks, "Fill new disk files with zeros, for faster durable writes");
  }

  void add_local_commands() {
    CLI::App& local = *add_command(app_, "local", "Run a whole cluster on this machine").require_subcommand(0, 1);
    add_up_options(add_local_command(local, "up", "Create or restart a cluster, and wait until it can take writes",
                                     start_local_cluster));
    add_local_command(local, "down", "Stop all processes and keep the data", stop_local_cluster);
    add_local_command(local, "list", "List the processes", list_local_processes);
    add_local_command(local, "start", "Start processes that have exited", start_local_processes)
        .add_option("NAME", local_.process_names, "Names as in `strew local list`")
        ->required();
    add_local_command(local, "add-machine", "Add a storage machine to the running cluster", add_local_machine);
    CLI::App& add_disk = add_local_command(local, "add-disk", "Add a new disk file to a running node", add_local_disk);
    add_disk.add_option("NODE", local_.node_name, "A name as in `strew local list`")->required();
    add_disk.add_option("--size", local_.disk_size, "[default: that of the other disks]")->type_name("SIZE");
    CLI::App& throttle = add_local_command(local, "throttle", "Limit the bandwidth of nodes", set_local_throttle);
    const auto add_bandwidth = [&](const char* option, std::optional<std::string>& field, const char* description) {
      const auto store = [&field](const std::string& text) { field = text; };
      throttle.add_option_function<std::string>(option, store, description)->type_name("SIZE");
    };
    add_bandwidth("--disk-bandwidth", local_.disk_bandwidth, "Per second and disk; 0 is unlimited");
    add_bandwidth("--link-bandwidth", local_.link_bandwidth, "Per second, machine and direction; 0 is unlimited");
    CLI::App& fault = add_local_command(local, "fault", "Inject a disk fault", set_local_fault);
    fault.add_option("DISK_ID", local_.disk, "An ID or a path from `strew disk list`")->required();
    fault
        .add_option("FAULT", local_.fault,
                    "fail (EIO), pause (I/O hangs), slow (1 s per request), unreadable or resume")
        ->required();
    fault
        .add_option("--offset", local_.fault_offset, "For unreadable: the sector that fails reads until it is written")
        ->type_name("SIZE");
    fault.add_option("--delay", local_.disk_delay, "For slow: the time added to each request, instead of 1 s")
        ->type_name("DURATION");
    fault.add_option("--bandwidth", local_.disk_bandwidth, "For slow: the disk's bytes per second")->type_name("SIZE");
    add_degrade_command(local);
    add_partition_commands(local);
  }

  void add_degrade_command(CLI::App& local) {
    CLI::App& degrade =
        add_local_command(local, "degrade", "Slow down one node; without options, restore it", degrade_local_node);
    degrade.add_option("NODE", local_.node_name, "A name as in `strew local list`")->required();
    degrade.add_option("--link-bandwidth", local_.link_bandwidth, "Per second and direction")->type_name("SIZE");
    degrade.add_option("--loss-percent", local_.loss_percent, "Of its packets")
        ->transform(make_decimal_validator())
        ->check(CLI::Range(0, 100));
    degrade.add_option("--max-packet-size", local_.max_packet_size, "Larger packets are dropped")->type_name("SIZE");
    degrade.add_option("--processor-percent", local_.processor_percent, "The share of the time in which it runs")
        ->transform(make_decimal_validator())
        ->check(CLI::Range(1, 100));
  }

  void add_partition_commands(CLI::App& local) {
    CLI::App& partition =
        add_local_command(local, "partition", "Block traffic between two sets of processes", set_local_partition);
    const auto add_side = [&](const char* option, std::vector<std::string>& names) {
      partition.add_option(option, names, "Nodes, gateways or controllers")
          ->type_name("NAME,...")
          ->delimiter(',')
          ->allow_extra_args(false)
          ->required();
    };
    add_side("--from", local_.source_names);
    add_side("--to", local_.destination_names);
    partition.add_flag("--one-way", local_.is_one_way, "Block only what --from sends to --to");
    add_local_command(local, "heal", "End the partition", set_local_partition);
  }

  void add_trash_commands() {
    CLI::App& trash = *add_command(app_, "trash", "Restore or purge deleted volumes").require_subcommand(0, 1);
    add_command(trash, "list", "List the deleted volumes, oldest first", bind_config(list_trash, trash_, format_))
        .add_flag("--all", trash_.is_all, "Also the purged volumes whose data stays for their clones");
    CLI::App& restore = add_command(trash, "restore", "Bring a volume back with its snapshots, under a new URI",
                                    bind_config(restore_trash_entry, trash_, format_));
    restore.add_option("NAME", trash_.name, "An entry, or a volume name for its newest entry")->required();
    restore.add_option("--as", trash_.new_name, "[default: the name that it had]")->type_name("NEW_NAME");
    CLI::App& purge =
        add_command(trash, "purge", "Delete for good, and free the space", bind_config(purge_trash, trash_, format_));
    purge.add_option("NAME", trash_.name, "An entry, or a volume name that has one entry");
    purge.add_flag("--all", trash_.is_all, "All entries");
  }

  void add_loss_commands() {
    CLI::App& loss = *add_command(app_, "loss", "Show and accept lost data").require_subcommand(0, 1);
    add_command(loss, "list", "List the volumes that have lost or unavailable data", bind_config(list_losses, format_));
    CLI::App& accept = add_command(loss, "accept", "Make a loss final, and free the chunks that were kept for it",
                                   bind_config(accept_losses, loss_, format_));
    accept.add_option("VOLUME", loss_.volume_name, "The name of the volume");
    accept.add_flag("--all", loss_.is_all, "The losses of all volumes and journals");
    add_command(loss, "revert", "Serve the earlier content of all blocks whose last write may be lost",
                bind_config(revert_possible_losses, format_));
  }

  void add_volume_commands() {
    CLI::App& volume = *add_command(app_, "volume", "Manage volumes").require_subcommand(0, 1);
    const auto add_named = [&](const char* name, const char* description, auto function) -> CLI::App& {
      CLI::App& command = add_command(volume, name, description, bind_config(function, volume_, format_));
      command.add_option("NAME", volume_.name, "The name of the volume")->required();
      return command;
    };
    const auto add_size = [&](CLI::App& command) {
      command.add_option("--size", volume_.size, "Such as 10G; units are binary")->type_name("SIZE")->required();
    };
    const auto add_limits = [&](CLI::App& command) -> CLI::App& {
      command.add_option("--iops", volume_.iops_limit, "Requests per second; 0 is unlimited")->type_name("N");
      command.add_option("--bandwidth", volume_.bandwidth_limit, "Read and written per second; 0 is unlimited")
          ->type_name("SIZE");
      command.add_flag_function(
          "--wait-without-limit", [this](int64_t count) { volume_.waits_without_limit = count > 0; },
          "Requests wait through an outage instead of failing; =false restores the timeouts");
      return command;
    };
    add_size(add_limits(add_named("create", "Create a thin volume", create_volume)));
    add_volume_list_options(
        add_command(volume, "list", "List the volumes", bind_config(list_volumes, volume_, format_)));
    add_named("show", "Show one volume", show_volume);
    add_size(add_named("resize", "Grow a volume to a size, or by one such as +10G", resize_volume));
    add_limits(add_named("limit", "Limit a volume's requests and bandwidth, for all its connections", limit_volume));
    add_named("fence", "End a volume's connections, and change its URI so that they cannot reconnect", fence_volume);
    add_named("rename", "Change a volume's name; its URI and its connections stay", rename_volume)
        .add_option("NEW_NAME", volume_.new_name, "An unused name")
        ->required();
    add_named("flatten", "Make a clone independent of its snapshot, also while it is in use", flatten_volume);
    CLI::App& deletion = add_named("delete", "Move a volume and its snapshots to the trash", delete_volume);
    deletion.add_flag("--force", volume_.force, "Also if clients are connected; their requests then fail");
    deletion.add_flag("--permanent", volume_.is_permanent, "Bypass the trash; this cannot be undone");
    CLI::App& clone = add_command(volume, "clone", "Create a thin volume with the content of a snapshot or a volume",
                                  bind_config(clone_volume, snapshot_, format_));
    clone.add_option("VOLUME", snapshot_.volume_name, "The source")->required();
    clone.add_option("SNAPSHOT", snapshot_.snapshot_name, "Leave it out to clone the volume's present content")
        ->required();
    clone.add_option("NEW_VOLUME", snapshot_.clone_name, "The name of the clone");
    accept_snapshot_reference(clone);
    add_access_commands(volume);
    add_attachment_commands(volume);
    add_socket_command(volume);
  }

  void add_uri_options(CLI::App& uri) {
    uri.add_option("--gateway", access_.gateway_name, "[default: the gateway that serves the volume, or any]")
        ->transform(make_label_transform())
        ->type_name("NAME");
    uri.add_option("--credentials", access_.directory, "For TLS: a directory from `strew volume credentials`")
        ->type_name("DIR");
  }

  void add_volume_list_options(CLI::App& list) {
    const auto add_parameter = [&](const std::string& name, const char* type, const char* description) {
      const auto store = [this, name](const std::string& text) { volume_.list_parameters[name] = text; };
      list.add_option_function<std::string>("--" + name, store, description)->type_name(type);
    };
    add_parameter("prefix", "TEXT", "Only the names that start with this");
    add_parameter("after", "NAME", "Only the names that sort after this");
    add_parameter("gateway", "NAME", "Only the volumes that this gateway serves");
    add_parameter("sort", "KEY", "name, or the highest iops, bandwidth, latency or stored first [default: name]");
    add_parameter("offset", "N", "Skip this many volumes");
    add_parameter("limit", "N", "List at most this many volumes");
  }

  void add_access_commands(CLI::App& volume) {
    const auto add_named = [&](const char* name, const char* description, auto function) -> CLI::App& {
      CLI::App& command = add_command(volume, name, description, bind_config(function, access_, format_));
      command.add_option("NAME", access_.volume_name, "The name of the volume")->required();
      return command;
    };
    add_uri_options(add_named("uri", "Print the NBD URI of a volume", print_volume_uri));
    CLI::App& credentials =
        add_named("credentials", "Write a volume's TLS credentials for QEMU and libnbd", write_volume_credentials);
    CLI::Option* directory =
        credentials.add_option("DIR", access_.directory, "Where to write them [default: only list the usernames]");
    credentials.add_flag("--new", access_.should_issue, "Issue new ones; earlier ones stay valid until revoked")
        ->needs(directory);
    add_named("revoke", "Revoke a volume's TLS credentials, and close their connections", revoke_volume_credentials)
        .add_option("USERNAME", access_.username, "From `strew volume credentials` [default: all of the volume's]");
  }

  void add_attachment_commands(CLI::App& volume) {
    const auto add_named = [&](const char* name, const char* description, auto function) -> CLI::App& {
      CLI::App& command = add_command(volume, name, description, bind_config(function, attachment_, format_));
      command.add_option("NAME", attachment_.volume_name, "The name of the volume")->required();
      return command;
    };
    const auto add_host_option = [&](CLI::App& command) {
      return command.add_option("--host", attachment_.host_nqn, "As in the host's /etc/nvme/hostnqn")->type_name("NQN");
    };
    CLI::App& attach =
        add_named("attach", "Admit an NVMe/TCP host to a volume, and print its secret", attach_nvme_host);
    add_host_option(attach)->required();
    attach.add_option("--gateway", attachment_.gateway_names, "The portals, preferred one first [default: up to 3]")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->type_name("NAME,...");
    attach
        .add_option("--unauthenticated-address", attachment_.unauthenticated_address,
                    "For a kernel without DH-HMAC-CHAP: admit the host from this address, without a secret")
        ->type_name("IP");
    CLI::App& detach =
        add_named("detach", "Exclude an NVMe/TCP host, and wait until it cannot write", detach_nvme_host);
    detach.add_flag("--all", attachment_.detaches_all, "Every attached host")->excludes(add_host_option(detach));
    add_named("attachments", "List the NVMe/TCP hosts of a volume", list_nvme_hosts);
  }

  void add_socket_command(CLI::App& volume) {
    CLI::App& socket = add_command(volume, "socket", "Create a volume's vhost-user socket here, and print its path",
                                   bind_config(configure_volume_socket, vhost_, format_));
    socket.add_option("NAME", vhost_.volume_name, "The name of the volume")->required();
    socket.add_option("--gateway", vhost_.gateway_name, "In a local cluster [default: gateway0]")->type_name("NAME");
    socket.add_option("--directory", vhost_.directory, "The gateway's --vhost-directory [default: /run/strew/vhost]")
        ->type_name("DIR")
        ->excludes("--gateway");
    socket.add_flag("--remove", vhost_.should_remove, "Remove the socket instead; its connections stay");
    socket.add_option("--user", vhost_.user, "Admit only the QEMU of this Unix user, by name or ID")
        ->type_name("USER")
        ->excludes("--remove");
  }

  void add_snapshot_commands() {
    CLI::App& snapshot = *add_command(app_, "snapshot", "Manage snapshots").require_subcommand(0, 1);
    const auto add_for_volume = [&](const char* name, const char* description, auto function) -> CLI::App& {
      CLI::App& command = add_command(snapshot, name, description, bind_config(function, snapshot_, format_));
      command.add_option("VOLUME", snapshot_.volume_name, "The name of the volume")->required();
      return command;
    };
    const auto add_named = [&](const char* name, const char* description, auto function) -> CLI::App& {
      CLI::App& command = add_for_volume(name, description, function);
      command.add_option("NAME", snapshot_.snapshot_name, "The name of the snapshot")->required();
      accept_snapshot_reference(command);
      return command;
    };
    add_named("create", "Take a crash-consistent snapshot, also of a volume in use", create_snapshot);
    add_for_volume("list", "List a volume's snapshots, oldest first", list_snapshots);
    CLI::App& uri = add_command(snapshot, "uri", "Print the read-only NBD URI of a snapshot",
                                bind_config(print_volume_uri, access_, format_));
    uri.add_option("VOLUME", access_.volume_name, "The name of the volume")->required();
    uri.add_option_function<std::string>(
           "NAME", [this](const std::string& name) { access_.snapshot_name = name; }, "The name of the snapshot")
        ->required();
    accept_snapshot_reference(uri);
    add_uri_options(uri);
    add_named("delete", "Delete a snapshot; its clones keep their content", delete_snapshot);
    add_named("rollback", "Replace the content of a volume without clients by a snapshot", roll_back_volume)
        .add_flag("--force", snapshot_.force, "Fence the volume first, which excludes its clients and changes its URI");
  }

  void add_disk_commands() {
    CLI::App& disk = *add_command(app_, "disk", "Manage disks").require_subcommand(0, 1);
    const auto add_by_id = [&](const char* name, const char* description, auto function) -> CLI::App& {
      CLI::App& command = add_command(disk, name, description, bind_config(function, membership_, format_));
      command.add_option("DISK_ID", membership_.disk_id, "An ID from `strew disk list`")
          ->transform(make_decimal_validator())
          ->required();
      return command;
    };
    add_command(disk, "list", "List the disks", bind_config(list_disks, format_));
    CLI::App& add = add_command(disk, "add", "Add an empty device to a running node, and fill it",
                                bind_config(add_disk, membership_, format_));
    add.add_option("MACHINE", membership_.machine_name, "A name from `strew machine list`")
        ->transform(make_label_transform())
        ->required();
    add.add_option("PATH", membership_.path, "The absolute path of a block device or file on it")->required();
    CLI::App& drain = add_by_id("drain", "Copy a disk's data to other disks", drain_disk);
    drain.add_flag("--cancel", membership_.cancel, "Use the disk again, and refill it");
    drain.add_flag("--wait", membership_.wait, "Return when the disk can be removed")->excludes("--cancel");
    add_by_id("remove", "Remove a drained or dead disk, and erase it; this is final", remove_disk)
        .add_flag("--force", membership_.force, "Discard the data of a failed or silent disk that is still needed");
    add_by_id("reweight", "Change a disk's share of the data", reweight_disk)
        .add_option("--weight", membership_.weight, "As a size, at most the capacity; `capacity` is the default")
        ->type_name("SIZE")
        ->required();
    add_command(disk, "rebalance", "Bring all disks to their weights, and all ranges within the rack limit",
                bind_config(rebalance_disks, membership_, format_))
        .add_flag("--wait", membership_.wait, "Return when it is finished");
  }

  void add_placement_commands() {
    CLI::App& placement = *add_command(app_, "placement", "Manage the placement map").require_subcommand(0, 1);
    add_command(placement, "show", "Show the machine sets, and the chance that 5 lost machines hit a stripe",
                bind_config(show_placement, format_));
    add_command(placement, "rebalance", "Move all ranges into machine sets; without any so far, that moves most data",
                bind_config(rebalance_placement, membership_, format_))
        .add_flag("--wait", membership_.wait, "Return when it is finished");
  }

  void add_machine_commands() {
    CLI::App& machine = *add_command(app_, "machine", "Manage storage machines").require_subcommand(0, 1);
    const auto add_named = [&](const char* name, const char* description, auto function) -> CLI::App& {
      CLI::App& command = add_command(machine, name, description, bind_config(function, membership_, format_));
      command.add_option("NAME", membership_.machine_name, "A name from `strew machine list`")
          ->transform(make_label_transform())
          ->required();
      return command;
    };
    add_command(machine, "list", "List the machines", bind_config(list_machines, format_));
    add_named("check-stop", "Succeed only if the machine can be stopped safely now", check_machine_stop)
        .add_flag("--wait", membership_.wait, "Wait until it can and, in maintenance, until it has restarted");
    CLI::App& maintain =
        add_named("maintain", "Begin maintenance: the machine's silence no longer fails its disks", begin_maintenance);
    maintain.add_flag("--force", membership_.force, "Also if the machine cannot be stopped safely");
    maintain.add_flag("--wait", membership_.wait, "Wait until it can be stopped safely")->excludes("--force");
    add_named("wait", "Wait for a change of the machine", wait_for_machine_restart)
        .add_flag("--restarted")
        ->description("Its node has started again since `machine maintain`, or else since this command")
        ->required();
    CLI::App& drain = add_named("drain", "Copy the data of all its disks to other machines", drain_machine);
    drain.add_flag("--cancel", membership_.cancel, "Use its disks again, and refill them");
    drain.add_flag("--wait", membership_.wait, "Return when its disks can be removed")->excludes("--cancel");
    add_named("resume", "End maintenance", end_maintenance);
    add_named("fail", "Rebuild a silent machine's data now, also during a mass silence", fail_machine);
  }

  void add_upgrade_commands() {
    CLI::App& upgrade = *add_command(app_, "upgrade", "Follow and end a rolling upgrade").require_subcommand(0, 1);
    add_command(upgrade, "status", "Count the processes by role and version",
                bind_config(show_upgrade_status, format_));
    add_command(upgrade, "finalize", "Activate the new cluster version; after this there is no rollback",
                bind_config(finalize_upgrade, format_));
  }

  void add_token_commands() {
    CLI::App& token = *add_command(app_, "token", "Manage the named tokens of the API").require_subcommand(0, 1);
    CLI::App& create = add_command(token, "create", "Print a new token, for STREW_TOKEN or the HTTP API",
                                   bind_config(create_token, token_, format_));
    create.add_option("NAME", token_.name, "Names it in the audit list")->required();
    create.add_option("--role", token_.role, "read changes nothing; volumes manages volumes and snapshots")
        ->type_name("read|volumes|admin")
        ->required();
    add_command(token, "list", "List the tokens", bind_config(list_tokens, format_));
    add_command(token, "revoke", "Refuse a token from now on", bind_config(revoke_token, token_, format_))
        .add_option("NAME", token_.name, "A name from `strew token list`")
        ->required();
    CLI::App& audit = *add_command(app_, "audit", "Show who changed what").require_subcommand(0, 1);
    CLI::App& list = add_command(audit, "list", "List the latest changes through the API, oldest first",
                                 bind_config(list_audit_entries, audit_, format_));
    list.add_option("--volume", audit_.volume_name, "Only those of volumes that had this name")->type_name("NAME");
    list.add_option("--since", audit_.max_age, "Only the recent ones, such as 24h")->type_name("DURATION");
  }

  void add_key_commands() {
    CLI::App& key = *add_command(app_, "key", "Rotate the cluster key while the cluster runs").require_subcommand(0, 1);
    add_command(key, "add", "Step 1: add a new key to the key file", bind_cluster_key(add_cluster_key, format_));
    add_command(key, "activate", "Step 2: use the new key", bind_cluster_key(activate_cluster_key, key_.force, format_))
        .add_flag("--force", key_.force, "Also if some processes lack it; they are then cut off");
    add_command(key, "retire", "Step 3: remove the previous key",
                bind_cluster_key(retire_cluster_key, key_.force, format_))
        .add_flag("--force", key_.force, "Also if processes or credentials still need it; they are then refused");
    add_command(key, "status", "Show which keys the processes have", bind_config(show_key_status, format_));
  }

  void add_inspection_commands() {
    add_command(app_, "status", "Show the health of the cluster", bind_config(show_status, format_));
    add_command(app_, "df", "Show what the space is used for", bind_config(show_space, format_));
    CLI::App& repair = *add_command(app_, "repair", "Inspect repair").require_subcommand(0, 1);
    add_command(repair, "status", "Show the progress of repair", bind_config(show_repair_status, watch_, format_))
        .add_flag("--watch", watch_, "Repeat every second until health is ok");
    add_command(app_, "verify", "Read all fragments of all volumes from the disks and check them",
                bind_cluster_key(verify_cluster, thread_count_, format_))
        .add_option("--threads", thread_count_, "Threads that read and check")
        ->transform(make_decimal_validator())
        ->capture_default_str()
        ->check(CLI::Range(1, 256));
  }

  void add_setup_commands() {
    CLI::App& init = add_command(app_, "init", "Write the config and key of a cluster on separate machines",
                                 [this] { return initialize_cluster(init_, format_); });
    init.add_option("DIR", init_.directory, "Where to write strew.toml and cluster.key")->required();
    init.add_option("--controllers", init_.controller_hosts, "The hosts of the controllers")
        ->type_name("HOST,...")
        ->delimiter(',')
        ->required();
    init.add_option("--etcd", init_.etcd_endpoints, "[default: port 2379 of the controllers' hosts]")
        ->type_name("URL,...")
        ->delimiter(',');
    init.add_option("--machines", init_.machine_count, "Machines to wait for before data is placed [default: 12]")
        ->type_name("N");
    add_command(app_, "recover", "Refill an empty or outdated etcd from the running nodes",
                bind_cluster_key(recover_cluster, membership_.force, format_))
        .add_flag("--force", membership_.force, "Also if more than 4 holders of the control state will not return");
    add_command(app_, "ca-certificate", "Print the CA certificate with which clients verify the API and the gateways",
                bind_cluster_key(print_ca_certificate, format_));
    add_command(app_, "etcd-certificate", "Write a certificate for the members in cluster.etcd_endpoints",
                bind_cluster_key(write_etcd_certificate, access_.directory, format_))
        .add_option("DIR", access_.directory, "Where to write ca-cert.pem, server-cert.pem and server-key.pem")
        ->required();
    add_command(
        app_, "api-token", "Print the bearer token of the HTTP API", bind_cluster_key([this](const Config& config) {
          const Secret key = config.cluster_key.get_keys().active;
          const std::string token = is_token_read_only_ ? derive_read_only_api_token(key) : derive_api_token(key);
          fmt::print("{}\n", format_ == OutputFormat::kJson ? serialize_json({{"token", token}}) : token);
          return Result<>();
        }))
        .add_flag("--read-only", is_token_read_only_, "The token for monitoring, which can change nothing");
  }

  // Without one of these, `strew gateway` runs the role.
  void add_gateway_commands(CLI::App& gateway) {
    const auto make_listen_optional = [&gateway](size_t) { gateway.get_option("--listen")->required(false); };
    gateway.require_subcommand(0, 1);
    add_command(gateway, "list", "List the gateways", bind_config(list_gateways, format_))
        .preparse_callback(make_listen_optional);
    CLI::App& key =
        add_command(gateway, "key", "Write a revocable key file for one gateway, which opens neither the API nor etcd",
                    bind_cluster_key(write_gateway_key, key_, format_));
    key.preparse_callback(make_listen_optional);
    key.add_option("NAME", key_.gateway_name, "The name of the gateway")->transform(make_label_transform())->required();
    key.add_option("FILE", key_.path, "It takes the place of cluster.key on that machine")->required();
    add_command(gateway, "revoke", "Refuse a gateway's key from now on", bind_config(revoke_gateway_key, key_, format_))
        .preparse_callback(make_listen_optional)
        ->add_option("NAME", key_.gateway_name, "A name from `strew key status`")
        ->transform(make_label_transform())
        ->required();
    add_command(gateway, "remove", "Forget a retired gateway", bind_config(remove_gateway, gateway_name_, format_))
        .preparse_callback(make_listen_optional)
        ->add_option("NAME", gateway_name_, "A name from `strew gateway list`")
        ->transform(make_label_transform())
        ->required();
  }

  void add_role_commands() {
    const auto add_address = [](CLI::App& command, const char* option, std::string& field, const char* description) {
      return command.add_option(option, field, description)->type_name("ADDRESS");
    };
    const auto add_role = [&](const char* name, const char* description, auto function) -> CLI::App& {
      CLI::App& command =
          add_command(app_, name, description,
                      function == run_gateway ? bind_config(function, role_) : bind_cluster_key(function, role_));
      command.add_option("--name", role_.name, "Unique among the processes of this role [default: the host name]");
      add_address(command, "--listen", role_.listen_address, "HOST:PORT for the cluster's own traffic")->required();
      add_address(command, "--advertise", role_.advertised_address, "Where others connect [default: --listen]");
      command
          .add_option("--state-directory", role_.state_directory, "For its copy of the data key, and a gateway's ID")
          ->type_name("DIR");
      command.add_option("--emulation-file", role_.emulation_file, "For tests: apply the faults in this file")
          ->type_name("FILE");
      return command;
    };
    CLI::App& node = add_role("node", "Serve the disks of a storage machine", run_node);
    node.add_option("--disk", role_.disk_paths, "A block device or file")->type_name("PATH")->required();
    node.add_option("--rack", role_.rack, "The label of the machine's rack")->type_name("NAME");
    node.add_option("--runtime-directory", role_.runtime_directory, "Lets it serve after a restart in a control outage")
        ->type_name("DIR");
    node.add_flag("--force", role_.force_format, "Format disks that hold foreign data, which destroys it");
    node.add_flag("--benchmark-iterations", role_.profiles_iterations,
                  "For benchmarks: on SIGUSR1, log the CPU time of the main thread's iterations");
    CLI::App& gateway = add_role("gateway", "Serve volumes over NBD and NVMe/TCP", run_gateway);
    add_address(gateway, "--nbd-listen", role_.nbd_listen_address, "HOST:PORT or unix:PATH")->capture_default_str();
    gateway.add_flag("--nbd-tls", role_.requires_nbd_tls, "Require TLS, and a volume's credentials to open it");
    gateway
        .add_flag("--nbd-allow-plaintext", role_.allows_nbd_plaintext,
                  "Listen beyond loopback without TLS, which lets every client open every volume")
        ->excludes("--nbd-tls");
    gateway.add_option("--vhost-directory", role_.vhost_directory, "Also serve vhost-user-blk, on sockets there")
        ->type_name("DIR");
    add_address(gateway, "--nbd-advertise", role_.nbd_advertised_address, "For volume URIs [default: --nbd-listen]");
    add_address(gateway, "--nvme-listen", role_.nvme_listen_address,
                "Also serve attached hosts over NVMe/TCP, at HOST:PORT");
    add_address(gateway, "--nvme-advertise", role_.nvme_advertised_address,
                "The portal for hosts [default: --nvme-listen]");
    gateway
        .add_option("--benchmark-disks", role_.benchmark_disks,
                    "For benchmarks: write chunks only into the placement ranges that contain these disks")
        ->transform(make_decimal_validator())
        ->delimiter(',')
        ->type_name("ID,...");
    add_gateway_commands(gateway);
    CLI::App& controller = add_role("controller", "Run one of the controllers", run_controller);
    add_address(controller, "--api-listen", role_.api_listen_address, "HOST:PORT of the HTTP API")->required();
  }

  // For packaging/strew.bash, so that completion cannot differ from the options above.
  void add_completion_command() {
    CLI::App& command = add_command(app_, "complete", "List the words that may follow", [this] {
      const CLI::App* current = &app_;
      for (const std::string& word : completed_words_) {
        const auto matches = current->get_subcommands([&](const CLI::App* child) { return child->check_name(word); });
        if (!matches.empty()) current = matches.front();
      }
      for (const CLI::App* child : current->get_subcommands({})) {
        if (!child->get_group().empty()) fmt::print("{}\n", child->get_name());
      }
      for (const CLI::Option* option : current->get_options()) {
        for (const std::string& name : option->get_lnames()) fmt::print("--{}\n", name);
      }
      return Result<>();
    });
    command.group("")->add_option("WORD", completed_words_, "The words so far, without options");
  }

  CLI::App app_{"Strew: an erasure-coded block store for virtual machine disks", "strew"};
  Action action_;
  std::string config_path_;
  OutputFormat format_ = OutputFormat::kTable;
  LocalOptions local_;
  VolumeOptions volume_;
  TrashOptions trash_;
  LossOptions loss_;
  SnapshotOptions snapshot_;
  MembershipOptions membership_;
  AccessOptions access_;
  AttachmentOptions attachment_;
  VhostOptions vhost_;
  InitOptions init_;
  TokenOptions token_;
  KeyOptions key_;
  AuditOptions audit_;
  RoleOptions role_;
  std::vector<std::string> completed_words_;
  std::string gateway_name_;
  bool watch_ = false;
  bool is_token_read_only_ = false;
  uint32_t thread_count_ = 4;
};

}  // namespace
}  // namespace strew

int main(int argument_count, char** arguments) {
  if (argument_count == 3 && arguments[1] == strew::vhost::kHolderCommand) {
    return strew::vhost::run_connection_holder(static_cast<int>(std::strtol(arguments[2], nullptr, 10)));
  }
  strew::raise_resource_limits();
  return strew::CommandLine().run(argument_count, arguments);
}
