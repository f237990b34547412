#include "cli/key_commands.h"
#include "cli/syntax/command_groups.h"
#include "cli/tenant_commands.h"
#include "cli/token_commands.h"

namespace strew {

void add_token_commands(CommandLine& cli) {
  auto& token_options = cli.get_options<TokenOptions>();
  auto& audit_options = cli.get_options<AuditOptions>();
  CLI::App& token = cli.add_group("token", "Manage the named tokens of the API");
  CLI::App& create = cli.add_command(token, "create", "Print a new token, for STREW_TOKEN or the HTTP API",
                                     cli.bind_config(create_token, token_options, cli.get_format()));
  create.add_option("NAME", token_options.name, "Names it in the audit list")->required();
  create.add_option("--role", token_options.role, "read changes nothing; volumes manages volumes and snapshots")
      ->type_name("read|volumes|admin")
      ->required();
  create.add_option("--tenant", token_options.tenant, "It then sees only this tenant's volumes")->type_name("TENANT");
  cli.add_command(token, "list", "List the tokens", cli.bind_config(list_tokens, cli.get_format()));
  cli.add_command(token, "revoke", "Refuse a token from now on",
                  cli.bind_config(revoke_token, token_options, cli.get_format()))
      .add_option("NAME", token_options.name, "A name from `strew token list`")
      ->required();
  CLI::App& audit = cli.add_group("audit", "Show who changed what");
  CLI::App& list = cli.add_command(audit, "list", "List the latest changes through the API, oldest first",
                                   cli.bind_config(list_audit_entries, audit_options, cli.get_format()));
  list.add_option("--volume", audit_options.volume_name, "Only those of volumes that had this name")->type_name("NAME");
  list.add_option("--since", audit_options.max_age, "Only the recent ones, such as 24h")->type_name("DURATION");
}

void add_tenant_commands(CommandLine& cli) {
  auto& options = cli.get_options<TenantOptions>();
  CLI::App& tenant = cli.add_group("tenant", "Manage tenants and their quotas");
  const auto add_named = [&](const char* name, const char* description, auto function) -> CLI::App& {
    CLI::App& command =
        cli.add_command(tenant, name, description, cli.bind_config(function, options, cli.get_format()));
    command.add_option("NAME", options.name, "The name of the tenant")->required();
    return command;
  };
  const auto add_quotas = [&](CLI::App& command) {
    command.add_option("--size", options.size_limit, "The sum of its volumes' sizes; 0 is unlimited")
        ->type_name("SIZE");
    command.add_option("--volumes", options.volume_limit, "The number of its volumes; 0 is unlimited")->type_name("N");
  };
  add_quotas(add_named("create", "Create a tenant", create_tenant));
  cli.add_command(tenant, "list", "List the tenants with their usage", cli.bind_config(list_tenants, cli.get_format()));
  add_named("show", "Show one tenant's quotas, space and traffic", show_tenant);
  add_quotas(add_named("limit", "Change a tenant's quotas", limit_tenant));
  add_named("delete", "Delete a tenant that has no volumes and no tokens", delete_tenant);
}

void add_key_commands(CommandLine& cli) {
  auto& key_options = cli.get_options<KeyOptions>();
  CLI::App& key = cli.add_group("key", "Rotate the cluster key while the cluster runs");
  cli.add_command(key, "add", "Step 1: add a new key to the key file",
                  cli.bind_cluster_key(add_cluster_key, cli.get_format()));
  cli.add_command(key, "activate", "Step 2: use the new key",
                  cli.bind_cluster_key(activate_cluster_key, key_options.force, cli.get_format()))
      .add_flag("--force", key_options.force, "Also if some processes lack it; they are then cut off");
  cli.add_command(key, "retire", "Step 3: remove the previous key",
                  cli.bind_cluster_key(retire_cluster_key, key_options.force, cli.get_format()))
      .add_flag("--force", key_options.force, "Also if processes or credentials still need it; they are then refused");
  cli.add_command(key, "status", "Show which keys the processes have",
                  cli.bind_config(show_key_status, cli.get_format()));
}

}  // namespace strew
