"""Every relative link in the repository's Markdown leads to a file, and to a heading in it."""

import re
import subprocess
from collections import Counter
from functools import cache
from itertools import pairwise
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt

ROOT = Path(__file__).parent.parent


@cache
def tokens(page):
    return MarkdownIt().enable("table").parse(page.read_text(encoding="utf-8"))


def anchors(page):
    """The names that GitHub gives to the headings."""
    seen = Counter()
    for opening, heading in pairwise(tokens(page)):
        if opening.type == "heading_open":
            title = "".join(part.content for part in heading.children)
            name = re.sub(r"[^\w -]", "", title.lower()).replace(" ", "-")
            yield f"{name}-{seen[name]}" if seen[name] else name
            seen[name] += 1


def broken_links(page):
    for part in (part for token in tokens(page) for part in token.children or []):
        link = part.attrs.get("href") or part.attrs.get("src")
        if not link or (url := urlsplit(link)).scheme:
            continue
        target = (page.parent / unquote(url.path)).resolve() if url.path else page
        if not target.exists():
            yield link
        elif url.fragment and unquote(url.fragment) not in anchors(target):
            yield link


def test_every_link_resolves():
    command = ["git", "ls-files", "--cached", "--others", "--exclude-standard", "*.md"]
    pages = subprocess.check_output(command, cwd=ROOT, text=True).splitlines()
    assert "README.md" in pages
    broken = [f"{page}: {link}" for page in pages for link in broken_links(ROOT / page)]
    assert not broken, "\n".join(broken)


def test_a_missing_file_and_a_missing_heading_are_found(tmp_path):
    page = tmp_path / "page.md"
    page.write_text("# A `b`'s c\n[1](#a-bs-c) [2](page.md#d) ![3](e.png) `[4](f)`\n```\n# d\n```")
    assert list(broken_links(page)) == ["page.md#d", "e.png"]
