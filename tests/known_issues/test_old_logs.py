"""A log of release 0.4.0 says how far expiry has come, and not what it has spared."""

from pathlib import Path

from overfly.backup.take import take_backup
from tests.backup.test_backups import Api
from tests.backup.test_removed_products import fates
from tests.backup.test_since_the_backup import log
from tests.known_issues.marks import known_issue_with_control, promised


@known_issue_with_control("without disks, a restore takes such a horizon to have spared nothing new")
def test_a_restore_with_logs_alone_keeps_a_spared_product(tmp_path: Path, is_triggered: bool) -> None:
    spared = {} if is_triggered else {"spared": ["archived"]}
    left = log(tmp_path / "logs", {"event": "expired", "products_s": 6, "jobs_s": 0, "era": 0} | spared)
    found = fates(take_backup(Api(), tmp_path / "backup"), tmp_path / "data", left, "archived")
    with promised():
        assert found == [None]
