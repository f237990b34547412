// The groups of commands. Each only declares options and binds them to a command function.
#pragma once

#include "cli/syntax/command_line.h"

namespace strew {

// local_syntax.cc
void add_local_commands(CommandLine& cli);

// volume_syntax.cc
void add_volume_commands(CommandLine& cli);
void add_snapshot_commands(CommandLine& cli);
void add_trash_commands(CommandLine& cli);
void add_loss_commands(CommandLine& cli);

// transfer_syntax.cc. It extends the groups of volumes and snapshots.
void add_transfer_commands(CommandLine& cli);

// membership_syntax.cc
void add_disk_commands(CommandLine& cli);
void add_machine_commands(CommandLine& cli);
void add_rack_commands(CommandLine& cli);
void add_placement_commands(CommandLine& cli);
void add_upgrade_commands(CommandLine& cli);

// credential_syntax.cc
void add_token_commands(CommandLine& cli);
void add_tenant_commands(CommandLine& cli);
void add_key_commands(CommandLine& cli);

// cluster_syntax.cc
void add_inspection_commands(CommandLine& cli);
void add_setup_commands(CommandLine& cli);

// role_syntax.cc
void add_role_commands(CommandLine& cli);

}  // namespace strew
