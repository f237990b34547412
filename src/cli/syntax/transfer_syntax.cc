#include "cli/argument_forms.h"
#include "cli/syntax/command_groups.h"
#include "cli/transfer/transfer_commands.h"

namespace strew {

void add_transfer_commands(CommandLine& cli) {
  auto& options = cli.get_options<TransferOptions>();
  const auto add_transfer = [&](const char* group_name, const char* name, const char* description,
                                CommandLine::Action action) -> CLI::App& {
    CLI::App& command =
        cli.add_command(*cli.get_root().get_subcommand(group_name), name, description, std::move(action));
    command.add_option("VOLUME", options.volume_name, "The name of the volume")->required();
    command.add_option("--gateway", options.gateway_name, "[default: the gateway that serves the volume, or any]")
        ->transform(make_label_transform())
        ->type_name("NAME");
    return command;
  };
  const auto add_file = [&](CLI::App& command, const char* default_description) {
    command.add_option("FILE", options.file_path, "A raw or qcow2 image")->required();
    command.add_option("--format", options.file_format, default_description)->check(CLI::IsMember({"raw", "qcow2"}));
  };

  CLI::App& send = add_transfer("snapshot", "send", "Write a snapshot to standard output, for `snapshot receive`",
                                cli.bind_config(send_snapshot, options));
  send.add_option("NAME", options.snapshot_name, "The name of the snapshot")->required();
  accept_snapshot_reference(send);
  send.add_option("--from", options.base_name, "Send only the changes since this snapshot")->type_name("OLDER");

  CLI::App& receive = add_transfer("snapshot", "receive", "Store the stream of `snapshot send` from standard input",
                                   cli.bind_config(receive_snapshot, options, cli.get_format()));
  receive.add_flag("--force", options.force, "Discard what was written to the volume since the stream's base");
  receive.add_flag("--abort", options.should_abort, "Only undo a receive that was interrupted");

  add_file(add_transfer("volume", "import", "Create a volume from an image file",
                        cli.bind_config(import_volume, options, cli.get_format())),
           "[default: by the content]");
  add_file(add_transfer("volume", "export", "Write a volume, or VOLUME@SNAPSHOT, to a new image file",
                        cli.bind_config(export_volume, options, cli.get_format())),
           "[default: qcow2 for FILE.qcow2, otherwise raw]");
}

}  // namespace strew
