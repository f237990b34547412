import pytest

from scripts.plant_bugs import BUGS, ROOT


@pytest.mark.parametrize("bug", BUGS, ids=lambda bug: bug.name)
def test_bug_still_applies_to_the_source(bug):
    assert (ROOT / bug.path).read_text().count(bug.original_text) == 1
