"""Admission does not read the order desk's books, so a job from a file can take the key of an order in parts."""

import json
from pathlib import Path

from tests.cli.test_order_keys import Pages, overfly, pages  # noqa: F401
from tests.fleets import EXAMPLES
from tests.known_issues.marks import known_issue_with_control, promised


@known_issue_with_control("only `overfly order` looks for an order with a new job's key")
def test_no_new_job_hides_an_order(pages: Pages, is_triggered: bool) -> None:  # noqa: F811
    pages["/v1/jobs"] = pages["/v1/jobs/a"]
    Path("job.json").write_text(json.dumps(json.loads((EXAMPLES / "job.json").read_text()) | {"key": "o"}))
    ordering = "order", "mosaic", "--aoi", EXAMPLES / "port.geojson", "--key", "o"
    result = overfly(*(("submit", "job.json") if is_triggered else ordering))
    assert result.exit_code in (0, 3)
    with promised():
        assert result.exit_code == 3
