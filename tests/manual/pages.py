"""The manual's fenced blocks, and what the tests do with each.

A `bash` or `python` block is run, as a part of one *walk*: a list of pages that a reader could follow in one terminal.
An `sh` block is only parsed, and must be listed here with the reason.
"""

import re
from collections.abc import Iterator
from functools import cache
from typing import NamedTuple

from markdown_it import MarkdownIt

from tests.fleets import EXAMPLES

DOCS = EXAMPLES.parent / "docs"
RUN = ("bash", "python")
WALKS = {
    "tutorial": (
        "tutorial.md",
        "analysts.md",
        "api.md",
        "console.md",
        "alerts.md",
        "security.md",
        "schedules.md",
        "storage.md",
        "tutorial.md: Stop",
    ),
    "cluster": ("operations.md", "upgrading.md", "orbits.md", "recovery.md"),
    "rehearsal": ("operations.md: Rehearse faults",),
    "plug-in": ("extending.md: Add an operation",),
    "no fleet": ("studies.md", "extending.md", "wire.md", "reference.md"),
}
"""Each entry is a page, or one section that is taken out of its page."""
ONLY_PARSED = {
    "make setup": "needs a package registry",
    "pip install ./examples/ndvi": "needs a package registry",
    "systemctl": "needs root and systemd",
    "dask scheduler": "needs other machines",
}
"""An `sh` block must contain one of these."""


class Block(NamedTuple):
    page: str
    heading: str
    language: str
    """This is `inline` for code within a sentence, and empty for a block that names none."""
    text: str

    @property
    def section(self) -> str:
        return f"{self.page}: {self.heading}"

    @property
    def commands(self) -> list[str]:
        """What follows each use of the `overfly` command."""
        return re.findall(r"(?m)(?:^|&& )overfly ([^&|>\n]+)", self.text.replace("\\\n", ""))


@cache
def blocks() -> list[Block]:
    return [block for page in sorted(DOCS.glob("*.md")) for block in _blocks_in(page.name, page.read_text())]


def walk(name: str) -> list[Block]:
    entries = {entry for pages in WALKS.values() for entry in pages}
    return [
        block
        for entry in WALKS[name]
        for block in blocks()
        if block.language in RUN and entry == (block.section if block.section in entries else block.page)
    ]


def _blocks_in(page: str, text: str) -> Iterator[Block]:
    heading, tokens = "", MarkdownIt().enable("table").parse(text)
    for number, token in enumerate(tokens):
        if token.type == "heading_open":
            heading = tokens[number + 1].content
        elif token.type in ("fence", "code_block"):
            yield Block(page, heading, token.info, token.content)
        for child in token.children or ():
            if child.type == "code_inline":
                yield Block(page, heading, "inline", child.content)
