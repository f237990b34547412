#include "cli/access_commands.h"
#include "cli/argument_forms.h"
#include "cli/attachment_commands.h"
#include "cli/disk_xml_command.h"
#include "cli/loss_commands.h"
#include "cli/snapshot_commands.h"
#include "cli/syntax/command_groups.h"
#include "cli/trash_commands.h"
#include "cli/vhost_command.h"
#include "cli/volume_commands.h"

namespace strew {
namespace {

void add_uri_options(CommandLine& cli, CLI::App& uri) {
  auto& access_options = cli.get_options<AccessOptions>();
  uri.add_option("--gateway", access_options.gateway_name, "[default: the gateway that serves the volume, or any]")
      ->transform(make_label_transform())
      ->type_name("NAME");
  uri.add_option("--credentials", access_options.directory, "For TLS: a directory from `strew volume credentials`")
      ->type_name("DIR");
}

void add_volume_list_options(CommandLine& cli, CLI::App& list) {
  auto& volume_options = cli.get_options<VolumeOptions>();
  const auto add_parameter = [&](const std::string& name, const char* type, const char* description) {
    const auto store = [&volume_options, name](const std::string& text) {
      volume_options.list_parameters[name] = text;
    };
    return list.add_option_function<std::string>("--" + name, store, description)->type_name(type);
  };
  cli.allow_empty_value(add_parameter("prefix", "TEXT", "Only the names that start with this"));
  cli.allow_empty_value(add_parameter("search", "TEXT", "Only the names that contain this, in any case"));
  cli.allow_empty_value(add_parameter("after", "NAME", "Only the names that sort after this"));
  add_parameter("gateway", "NAME", "Only the volumes that this gateway serves");
  add_parameter("tenant", "TENANT", "Only this tenant's volumes");
  add_parameter("sort", "KEY",
                "name, or the highest iops, bandwidth, latency, throttled or stored first [default: name]");
  add_parameter("offset", "N", "Skip this many volumes");
  add_parameter("limit", "N", "List at most this many volumes");
}

void add_access_commands(CommandLine& cli, CLI::App& volume) {
  auto& access_options = cli.get_options<AccessOptions>();
  const auto add_named = [&](const char* name, const char* description, auto function) -> CLI::App& {
    CLI::App& command =
        cli.add_command(volume, name, description, cli.bind_config(function, access_options, cli.get_format()));
    command.add_option("NAME", access_options.volume_name, "The name of the volume")->required();
    return command;
  };
  add_uri_options(cli, add_named("uri", "Print the NBD URI of a volume", print_volume_uri));
  CLI::App& credentials =
      add_named("credentials", "Write a volume's TLS credentials for QEMU and libnbd", write_volume_credentials);
  CLI::Option* directory =
      credentials.add_option("DIR", access_options.directory, "Where to write them [default: only list the usernames]");
  credentials.add_flag("--new", access_options.should_issue, "Issue new ones; earlier ones stay valid until revoked")
      ->needs(directory);
  add_named("revoke", "Revoke a volume's TLS credentials, and close their connections", revoke_volume_credentials)
      .add_option("USERNAME", access_options.username,
                  "From `strew volume credentials` [default: all of the volume's]");
}

void add_attachment_commands(CommandLine& cli, CLI::App& volume) {
  auto& attachment_options = cli.get_options<AttachmentOptions>();
  const auto add_named = [&](const char* name, const char* description, auto function) -> CLI::App& {
    CLI::App& command =
        cli.add_command(volume, name, description, cli.bind_config(function, attachment_options, cli.get_format()));
    command.add_option("NAME", attachment_options.volume_name, "The name of the volume")->required();
    return command;
  };
  const auto add_host_option = [&](CLI::App& command) {
    return command.add_option("--host", attachment_options.host_nqn, "As in the host's /etc/nvme/hostnqn")
        ->type_name("NQN");
  };
  CLI::App& attach = add_named("attach", "Admit an NVMe/TCP host to a volume, and print its secret", attach_nvme_host);
  add_host_option(attach)->required();
  attach
      .add_option("--gateway", attachment_options.gateway_names, "The portals, preferred one first [default: up to 3]")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("NAME,...");
  attach
      .add_option("--unauthenticated-address", attachment_options.unauthenticated_address,
                  "For a kernel without DH-HMAC-CHAP: admit the host from this address, without a secret")
      ->type_name("IP");
  attach.add_flag("--new-secret", attachment_options.replaces_secret,
                  "Revoke the host's secrets, and print new ones. The host must have no attachment");
  CLI::App& detach = add_named("detach", "Exclude an NVMe/TCP host, and wait until it cannot write", detach_nvme_host);
  detach.add_flag("--all", attachment_options.detaches_all, "Every attached host")->excludes(add_host_option(detach));
  add_named("attachments", "List the NVMe/TCP hosts of a volume", list_nvme_hosts);
}

void add_socket_command(CommandLine& cli, CLI::App& volume) {
  auto& vhost_options = cli.get_options<VhostOptions>();
  CLI::App& socket = cli.add_command(volume, "socket", "Create a volume's vhost-user socket here, and print its path",
                                     cli.bind_config(configure_volume_socket, vhost_options, cli.get_format()));
  socket.add_option("NAME", vhost_options.volume_name, "The name of the volume")->required();
  socket.add_option("--gateway", vhost_options.gateway_name, "In a local cluster [default: gateway0]")
      ->type_name("NAME");
  socket
      .add_option("--directory", vhost_options.directory, "The gateway's --vhost-directory [default: /run/strew/vhost]")
      ->type_name("DIR")
      ->excludes("--gateway");
  socket.add_flag("--remove", vhost_options.should_remove, "Remove the socket instead; its connections stay");
  socket.add_option("--user", vhost_options.user, "Admit only the QEMU of this Unix user, by name or ID")
      ->type_name("USER")
      ->excludes("--remove");

  auto& xml_options = cli.get_options<DiskXmlOptions>();
  CLI::App& xml = cli.add_command(volume, "xml", "Print a volume's disk element for libvirt",
                                  cli.bind_config(print_disk_xml, xml_options, cli.get_format()));
  xml.add_option("NAME", xml_options.socket.volume_name, "The name of the volume")->required();
  xml.add_option("--target", xml_options.target_name, "The disk's name in the domain")
      ->type_name("NAME")
      ->capture_default_str();
  xml.add_option("--gateway", xml_options.socket.gateway_name,
                 "As for `volume uri`, or with --vhost for `volume socket`")
      ->type_name("NAME");
  xml.add_flag("--vhost", xml_options.uses_vhost, "Use vhost-user instead of NBD, and create the socket here");
  xml.add_option("--directory", xml_options.socket.directory, "As for `volume socket`")
      ->type_name("DIR")
      ->needs("--vhost")
      ->excludes("--gateway");
  xml.add_option("--user", xml_options.socket.user, "As for `volume socket`")->type_name("USER")->needs("--vhost");
}

}  // namespace

void add_volume_commands(CommandLine& cli) {
  auto& volume_options = cli.get_options<VolumeOptions>();
  auto& snapshot_options = cli.get_options<SnapshotOptions>();
  CLI::App& volume = cli.add_group("volume", "Manage volumes");
  const auto add_named = [&](const char* name, const char* description, auto function) -> CLI::App& {
    CLI::App& command =
        cli.add_command(volume, name, description, cli.bind_config(function, volume_options, cli.get_format()));
    command.add_option("NAME", volume_options.name, "The name of the volume")->required();
    return command;
  };
  const auto add_size = [&](CLI::App& command) {
    command.add_option("--size", volume_options.size, "Such as 10G; units are binary")->type_name("SIZE")->required();
  };
  const auto add_limits = [&](CLI::App& command) -> CLI::App& {
    command.add_option("--iops", volume_options.iops_limit, "Requests per second; 0 is unlimited")->type_name("N");
    command.add_option("--bandwidth", volume_options.bandwidth_limit, "Read and written per second; 0 is unlimited")
        ->type_name("SIZE");
    command.add_flag_function(
        "--wait-without-limit", [&volume_options](int64_t count) { volume_options.waits_without_limit = count > 0; },
        "Requests wait through an outage instead of failing; =false restores the timeouts");
    return command;
  };
  CLI::App& create = add_named("create", "Create a thin volume", create_volume);
  add_size(add_limits(create));
  create.add_option("--tenant", volume_options.tenant, "[default: that of STREW_TOKEN, or none]")->type_name("TENANT");
  add_volume_list_options(cli, cli.add_command(volume, "list", "List the volumes",
                                               cli.bind_config(list_volumes, volume_options, cli.get_format())));
  add_named("show", "Show one volume", show_volume);
  add_size(add_named("resize", "Grow a volume to a size, or by one such as +10G", resize_volume));
  add_limits(add_named("limit", "Limit a volume's requests and bandwidth, for all its connections", limit_volume));
  add_named("fence", "End a volume's connections, and change its URI so that they cannot reconnect", fence_volume);
  add_named("rename", "Change a volume's name; its URI and its connections stay", rename_volume)
      .add_option("NEW_NAME", volume_options.new_name, "An unused name")
      ->required();
  CLI::App& assign = add_named("assign", "Give a volume and its snapshots to a tenant", assign_volume);
  cli.allow_empty_value(
      assign.add_option("--tenant", volume_options.tenant, "'' for none")->type_name("TENANT")->required());
  add_named("flatten", "Make a clone independent of its snapshot, also while it is in use", flatten_volume);
  CLI::App& deletion = add_named("delete", "Move a volume and its snapshots to the trash", delete_volume);
  deletion.add_flag("--force", volume_options.force, "Also if clients are connected; their requests then fail");
  deletion.add_flag("--permanent", volume_options.is_permanent, "Bypass the trash; this cannot be undone");
  CLI::App& clone = cli.add_command(volume, "clone", "Create a thin volume with the content of a snapshot or a volume",
                                    cli.bind_config(clone_volume, snapshot_options, cli.get_format()));
  clone.add_option("VOLUME", snapshot_options.volume_name, "The source")->required();
  clone.add_option("SNAPSHOT", snapshot_options.snapshot_name, "Leave it out to clone the volume's present content")
      ->required();
  clone.add_option("NEW_VOLUME", snapshot_options.clone_name, "The name of the clone");
  clone.add_option("--tenant", snapshot_options.clone_tenant, "[default: that of the source]")->type_name("TENANT");
  accept_snapshot_reference(clone);
  add_access_commands(cli, volume);
  add_attachment_commands(cli, volume);
  add_socket_command(cli, volume);
}

void add_snapshot_commands(CommandLine& cli) {
  auto& snapshot_options = cli.get_options<SnapshotOptions>();
  auto& access_options = cli.get_options<AccessOptions>();
  CLI::App& snapshot = cli.add_group("snapshot", "Manage snapshots");
  const auto add_for_volume = [&](const char* name, const char* description, auto function) -> CLI::App& {
    CLI::App& command =
        cli.add_command(snapshot, name, description, cli.bind_config(function, snapshot_options, cli.get_format()));
    command.add_option("VOLUME", snapshot_options.volume_name, "The name of the volume")->required();
    return command;
  };
  const auto add_named = [&](const char* name, const char* description, auto function) -> CLI::App& {
    CLI::App& command = add_for_volume(name, description, function);
    command.get_option("VOLUME")->description("A volume, or several separated by commas");
    command.add_option("NAME", snapshot_options.snapshot_name, "The name of the snapshot")->required();
    accept_snapshot_reference(command);
    return command;
  };
  add_named("create", "Take a crash-consistent snapshot of volumes at one instant, also while they are in use",
            create_snapshot);
  add_for_volume("list", "List a volume's snapshots, oldest first", list_snapshots);
  CLI::App& uri = cli.add_command(snapshot, "uri", "Print the read-only NBD URI of a snapshot",
                                  cli.bind_config(print_volume_uri, access_options, cli.get_format()));
  uri.add_option("VOLUME", access_options.volume_name, "The name of the volume")->required();
  uri.add_option_function<std::string>(
         "NAME", [&access_options](const std::string& name) { access_options.snapshot_name = name; },
         "The name of the snapshot")
      ->required();
  accept_snapshot_reference(uri);
  add_uri_options(cli, uri);
  add_named("delete", "Delete a snapshot; its clones keep their content", delete_snapshot);
  add_named("rollback", "Replace the content of a volume without clients by a snapshot", roll_back_volume)
      .add_flag("--force", snapshot_options.force,
                "Fence the volume first, which excludes its clients and changes its URI, and allow a damaged snapshot");
}

void add_trash_commands(CommandLine& cli) {
  auto& trash_options = cli.get_options<TrashOptions>();
  CLI::App& trash = cli.add_group("trash", "Restore or purge deleted volumes");
  cli.add_command(trash, "list", "List the deleted volumes, oldest first",
                  cli.bind_config(list_trash, trash_options, cli.get_format()))
      .add_flag("--all", trash_options.is_all, "Also the purged volumes whose data stays for their clones");
  CLI::App& restore = cli.add_command(trash, "restore", "Bring a volume back with its snapshots, under a new URI",
                                      cli.bind_config(restore_trash_entry, trash_options, cli.get_format()));
  restore.add_option("NAME", trash_options.name, "An entry, or a volume name for its newest entry")->required();
  restore.add_option("--as", trash_options.new_name, "[default: the name that it had]")->type_name("NEW_NAME");
  CLI::App& purge = cli.add_command(trash, "purge", "Delete for good, and free the space",
                                    cli.bind_config(purge_trash, trash_options, cli.get_format()));
  purge.add_option("NAME", trash_options.name, "An entry, or a volume name that has one entry");
  purge.add_flag("--all", trash_options.is_all, "All entries");
}

void add_loss_commands(CommandLine& cli) {
  auto& loss_options = cli.get_options<LossOptions>();
  CLI::App& loss = cli.add_group("loss", "Show and accept lost data");
  cli.add_command(loss, "list", "List the volumes that have lost or unavailable data",
                  cli.bind_config(list_losses, cli.get_format()));
  CLI::App& accept = cli.add_command(loss, "accept", "Make a loss final, and free the chunks that were kept for it",
                                     cli.bind_config(accept_losses, loss_options, cli.get_format()));
  accept.add_option("VOLUME", loss_options.volume_name, "The name of the volume");
  accept.add_flag("--all", loss_options.is_all, "The losses of all volumes and journals");
  cli.add_command(loss, "revert", "Serve the earlier content of all blocks whose last write may be lost",
                  cli.bind_config(revert_possible_losses, cli.get_format()));
}

}  // namespace strew
