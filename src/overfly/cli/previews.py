"""The command that lists and fetches a job's previews."""

import math
from pathlib import Path
from typing import Annotated

import typer

from overfly.cli.address import FleetAddress
from overfly.cli.jobs import Key, Timeout
from overfly.cli.options import AsJson
from overfly.cli.output import show
from overfly.model.inputs.times import mission_text


def previews(
    address: FleetAddress,
    key: Key,
    out: Annotated[
        Path | None,
        typer.Option("--out", "-o", help="A folder for the pictures, as KEY.provisional/STEP.png."),
    ] = None,
    then_wait: Annotated[
        bool, typer.Option("--wait", help="Wait for the first, or for the job's end.")
    ] = False,
    timeout: Timeout = None,
    as_json: AsJson = False,
) -> None:
    """List or fetch the small pictures of a job's captures that come ahead of its product. They are provisional."""
    with address.connect() as client:
        waits_s = (math.inf if then_wait else 0) if timeout is None else timeout
        found = client.wait_for_previews(key, timeout_s=waits_s)
        files = {} if out is None else client.download_previews(key, out)
        lines = [
            f"{it.step}  provisional, captured {mission_text(client.epoch, it.captured_s)}  {files.get(it.step, '')}"
            for it in found
        ]
    text = "\n".join(line.rstrip() for line in lines) or f"{key} has no previews just now."
    paths = {step: str(path) for step, path in files.items()}
    show({"key": key, "provisional": True, "previews": found, "files": paths}, text, as_json)
