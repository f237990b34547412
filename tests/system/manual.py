"""Runs the shell blocks of the manual as a user who pastes them would."""

import os
import re
import subprocess
import tempfile
from pathlib import Path

from bench.local_cluster import REPOSITORY_ROOT


def read_shell_block(page_name, heading):
    """Returns the first shell block after `heading`."""
    text = (REPOSITORY_ROOT / "docs" / page_name).read_text()
    return re.search(rf"^#+ {re.escape(heading)}\n.*?^```(?:sh|bash)\n(.*?)```", text, re.DOTALL | re.MULTILINE)[1]


def run_shell_block(cluster, block, working_directory, replaced_tools=None):
    """`replaced_tools` maps command names to Bash scripts that run in their place."""
    with tempfile.TemporaryDirectory() as tool_directory:
        Path(tool_directory, "strew").symlink_to(cluster.binary.resolve())
        for name, script in (replaced_tools or {}).items():
            Path(tool_directory, name).write_text(f"#!/bin/bash\n{script}\n")
            Path(tool_directory, name).chmod(0o755)
        variables = {"STREW_CONFIG": str(cluster.config_path), "PATH": f"{tool_directory}:{os.environ['PATH']}"}
        return subprocess.run(["bash", "-c", block], cwd=working_directory, env=os.environ | variables, text=True,
                              stdin=subprocess.DEVNULL, capture_output=True, timeout=1200)
