"""Runs the tutorial's `bash` blocks as one script. Its `sh` blocks install Overfly or open a window."""

import hashlib
import json
import os
import re
import subprocess
import sys
from pathlib import Path

from rio_cogeo.cogeo import cog_validate

from tests.cluster.fleets import PATIENCE_WALL_S
from tests.fleets import EXAMPLES

TUTORIAL = EXAMPLES.parent / "docs/tutorial.md"


def test_the_tutorial_ends_with_the_products_that_it_promises(tmp_path: Path) -> None:
    script = "".join(re.findall(r"^```bash\n(.*?)^```", TUTORIAL.read_text(), re.DOTALL | re.MULTILINE))
    (tmp_path / "examples").symlink_to(EXAMPLES)
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    run = subprocess.run(
        [
            "timeout",
            str(2 * PATIENCE_WALL_S),
            "bash",
            "-euc",
            f"trap 'jobs -p | xargs -r kill' EXIT\n{script}",
        ],
        cwd=tmp_path,
        env=os.environ | {"PATH": path},
        capture_output=True,
        text=True,
    )
    assert run.returncode == 0, run.stdout + run.stderr
    assert "Nothing is reserved" in run.stdout and "never-mind: cancelled" in run.stdout

    items = sorted((tmp_path / "out/products").glob("*.json"))
    assert [item.stem.split("-")[0] for item in items] == ["mosaic", "port", "port"]
    for item in items:
        assets = json.loads(item.read_text())["assets"]
        product, picture = (item.parent / assets[name]["href"] for name in ("product", "quicklook"))
        assert assets["product"]["file:checksum"] == "1220" + hashlib.sha256(product.read_bytes()).hexdigest()
        assert cog_validate(product, strict=True)[0]
        assert picture.read_bytes().startswith(b"\x89PNG")
