"""What the job records keep of jobs that were archived long ago."""

from pathlib import Path

from overfly.ground.records.schema import DIGEST
from tests.known_issues.marks import known_issue, promised
from tests.simulation.stage import Stage, chain
from tests.simulation.test_setbacks import submit


@known_issue("the records keep a digest of every segment of the archive")
def test_the_records_do_not_grow_with_the_archive(tmp_path: Path) -> None:
    stage, counts = Stage(tmp_path, chain(), shape="dense"), []
    for key in "bcd":
        stage.until("archived")
        counts.append(len(stage.world.cluster.changed(DIGEST, 0)))
        assert submit(stage, chain(key), waited_s=0).code == 201
    with promised():
        assert counts[-1] == counts[-2]
