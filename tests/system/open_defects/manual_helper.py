"""Runs the commands of docs/backup.md in STREW_SOURCE."""

import os
import re
import subprocess
from pathlib import Path

from operator_helper import STREW

FIRST_BACKUP = 0


def run_backup_block(cluster, block_index, working_directory):
    """Returns the exit status of the block."""
    manual = (Path(os.environ["STREW_SOURCE"]) / "docs/backup.md").read_text()
    block = re.findall(r"```bash\n(.*?)```", manual, re.DOTALL)[block_index]
    environment = dict(cluster.environment, PATH=f"{Path(STREW).parent}:{os.environ['PATH']}")
    return subprocess.run(
        ["bash", "-c", block], cwd=working_directory, env=environment, stdout=subprocess.DEVNULL
    ).returncode
