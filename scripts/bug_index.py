"""Writes `journal/bugs/index-of-bugs.md` from the bugs' own pages. Run it after adding a page.

A page begins with its title, and then a line such as `**Mechanism.** Clocks. **Harm.** Lost data.`
"""

import re
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

BUGS = Path(__file__).parent.parent / "journal/bugs"
INDEX = "index-of-bugs.md"
UNSORTED = "Not yet sorted"


class Bug(NamedTuple):
    page: str
    title: str
    mechanism: str
    harm: str


def read_bug(page: Path) -> Bug:
    text = page.read_text()
    title = text.partition("\n")[0].removeprefix("# ")
    return Bug(page.name, title, _stated("Mechanism", text) or UNSORTED, _stated("Harm", text))


def index(folder: Path) -> Iterator[str]:
    bugs: dict[str, list[Bug]] = defaultdict(list)
    for page in sorted(folder.glob("*.md")):
        if page.name not in ("README.md", INDEX):
            bug = read_bug(page)
            bugs[bug.mechanism].append(bug)
    yield "# Every bug, by mechanism\n"
    yield f"`scripts/bug_index.py` makes this list of {sum(map(len, bugs.values()))} bugs from their pages."
    yield "Mechanisms and harms are model-labelled. [What the bugs taught](README.md) is the page to read first.\n"
    for mechanism in sorted(bugs):
        yield f"- [{mechanism}](#{mechanism.lower().replace(' ', '-')}): {len(bugs[mechanism])}"
    for mechanism in sorted(bugs):
        yield f"\n## {mechanism}\n\n| bug | harm |\n|---|---|"
        for bug in sorted(bugs[mechanism], key=lambda bug: (bug.harm, bug.title)):
            yield f"| [{bug.title}]({bug.page}) | {bug.harm} |"


def _stated(label: str, text: str) -> str:
    found = re.search(rf"\*\*{label}\.\*\* ([^.]+)\.", text)
    return found[1] if found else ""


if __name__ == "__main__":
    (BUGS / INDEX).write_text("\n".join(index(BUGS)) + "\n")
