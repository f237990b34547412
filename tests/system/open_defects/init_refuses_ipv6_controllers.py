"""`strew init --controllers` refuses IPv6 addresses, with and without brackets, so step 2 of the deployment fails at
an IPv6 site.

Trigger: a list of IPv6 literals. The control passes IPv4 literals.

Cause: join_addresses (src/cli/init_command.cc) adds no brackets, and CLI11 strips the outer brackets of a list
option's value, so `[fd00::1],[fd00::2]` becomes `fd00::1]` and `[fd00::2`.
"""

import os
import subprocess
import tempfile

from cluster_helper import IS_CONTROL, STREW, exit_with_verdict

HOST_LISTS = (
    ["10.0.0.1,10.0.0.2,10.0.0.3"] if IS_CONTROL else ["fd00::1,fd00::2,fd00::3", "[fd00::1],[fd00::2],[fd00::3]"]
)
accepted_count = 0
for hosts in HOST_LISTS:
    with tempfile.TemporaryDirectory(dir=os.environ.get("DATA_DIRECTORY")) as directory:
        result = subprocess.run([STREW, "init", directory, "--controllers", hosts], capture_output=True, text=True)
    print(hosts, "exits with", result.returncode, result.stderr.splitlines()[0])
    accepted_count += result.returncode == 0
exit_with_verdict(accepted_count == 0, f"`strew init` accepted {accepted_count} of {len(HOST_LISTS)} forms")
