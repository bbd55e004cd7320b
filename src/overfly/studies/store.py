"""The finished runs of a study, a small file each. A study that is started again does only those that are missing."""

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
        """Return a name for the run that follows from its inputs and the code, and from no path or variant's name."""
        return hashlib.sha256(msgspec.json.encode((self._code, inputs.digest))).hexdigest()[:24]

    def get(self, key: str) -> Figures | None:
        """Return None if the run has not finished, or if its file is damaged. Either way it is run again."""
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
