"""Stores the figures of each finished run in a small file, so that a restarted study does only the missing runs."""

import hashlib
import os
from pathlib import Path

import msgspec

from overfly.studies.figures import Figures
from overfly.studies.inputs import Inputs


class RunStore:
    def __init__(self, folder: Path, code: dict[str, str]) -> None:
        self._folder, self._code = folder, code
        folder.mkdir(parents=True, exist_ok=True)

    def key(self, inputs: Inputs) -> str:
        """Return the key under which a run is stored: a hash of `inputs` and the code version.

        The output folder and the variant's name do not affect the key, so renaming a variant does not repeat its runs.
        """
        return hashlib.sha256(msgspec.json.encode((self._code, inputs.digest))).hexdigest()[:24]

    def get(self, key: str) -> Figures | None:
        """Return the figures stored under `key`, or None if their file is missing or damaged."""
        try:
            return msgspec.json.decode((self._folder / f"{key}.json").read_bytes(), type=Figures)
        except (FileNotFoundError, ValueError, msgspec.DecodeError):
            return None

    def put(self, key: str, figures: Figures) -> None:
        draft = self._folder / f"{key}.{os.getpid()}.tmp"
        with draft.open("wb") as file:
            file.write(msgspec.json.encode(figures))
            file.flush()
            os.fsync(file.fileno())
        draft.replace(self._folder / f"{key}.json")
