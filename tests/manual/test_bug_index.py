from pathlib import Path

from scripts.bug_index import INDEX, index


def test_each_bug_is_listed_under_the_mechanism_that_its_page_states(tmp_path: Path) -> None:
    (tmp_path / "jump.md").write_text("# A clock jumped\n\n**Mechanism.** Clocks. **Harm.** Lost data.\n")
    (tmp_path / "new.md").write_text("# A new bug\n\n**Cause.** Unknown.\n")
    for other in ("README.md", INDEX):
        (tmp_path / other).write_text("# No bug\n")
    lines = [line for line in "\n".join(index(tmp_path)).splitlines() if line.startswith(("## ", "| ["))]
    assert lines == [
        "## Clocks",
        "| [A clock jumped](jump.md) | Lost data |",
        "## Not yet sorted",
        "| [A new bug](new.md) |  |",
    ]
