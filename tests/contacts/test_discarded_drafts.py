"""One process may drop old tables while another is making one."""

from pathlib import Path

import pytest

from overfly.contacts.plan import ContactPlan
from tests.fleets import small


def test_a_table_is_made_again_if_its_draft_is_discarded(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def replace_after_a_round(draft: Path, path: Path) -> Path:
        monkeypatch.undo()
        ContactPlan(small(), tmp_path).forget(86_400)
        return draft.replace(path)

    monkeypatch.setattr(Path, "replace", replace_after_a_round)
    assert list(ContactPlan(small(), tmp_path).rows(0, 600)) == list(ContactPlan(small()).rows(0, 600))
