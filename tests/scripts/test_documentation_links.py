"""Every relative link of the manual and the journal names an existing file and heading."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def is_valid_link(page, path, anchor):
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in list_anchors(target))


def test_links_resolve():
    pages = [*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("journal/**/*.md")]
    links = [(page, *match) for page in pages
             for match in re.findall(r"\]\((?!\w+://)([^)#]*)#?([^)]*)\)", page.read_text())]
    assert len(links) > 50
    assert [link for link in links if not is_valid_link(*link)] == []
