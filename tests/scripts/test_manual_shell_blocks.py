"""No shell block of the manual continues after a failed command when it is pasted into a default Bash."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
# Their blocks list independent benchmarks and tests, which create their own clusters.
DEVELOPER_PAGES = {"benchmarks.md", "independent-check.md", "performance.md", "testing.md"}
CONSTANT_ASSIGNMENTS = re.compile(r"(export )?(\w+=[^\s$`]*\s*)+")


def stops_at_first_failure(block):
    if block.startswith("(\n  set -euo pipefail\n"):
        return block.endswith("\n)\n") and block.count("\n)\n") == 1
    text = re.sub(r"(^|\s+)#.*", "", block, flags=re.MULTILINE)
    lines = re.sub(r"(\\|&&|\|)\n", " ", text).splitlines()
    return sum(bool(line) and not CONSTANT_ASSIGNMENTS.fullmatch(line) for line in lines) <= 1


@pytest.mark.parametrize("block, expected", [
    ("first\nsecond\n", False),
    ("first   # &&\nsecond\n", False),
    ("uri=$(first)\nsecond\n", False),
    ("(\n  set -euo pipefail\n  first\n)\nsecond\n", False),
    ("export NAME=value\nfirst &&   # comment\n  second\n", True),
    ("(\n  set -euo pipefail\n  first\n  second\n)\n", True),
])
def test_check_recognizes_blocks_that_continue(block, expected):
    assert stops_at_first_failure(block) == expected


def test_every_block_stops_at_its_first_failure():
    blocks = [(page.name, block) for page in ROOT.glob("docs/*.md") if page.name not in DEVELOPER_PAGES
              for block in re.findall(r"^```(?:sh|bash)\n(.*?)```", page.read_text(), re.DOTALL | re.MULTILINE)]
    assert len(blocks) > 15
    assert [entry for entry in blocks if not stops_at_first_failure(entry[1])] == [], \
        "join the commands with &&, or use a subshell with `set -euo pipefail`"
