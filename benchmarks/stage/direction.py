"""What a run of the stage is asked to do, and where its processes leave what they have measured."""

import os
from pathlib import Path

import msgspec

_VARIABLE = "OVERFLY_STAGE"


class Direction(msgspec.Struct, frozen=True):
    speeds: list[tuple[float, float]]
    """Each is a mission time, and the clock's speed from then on."""
    until_s: float
    kill_leader_s: float | None = None
    handicap: float = 1
    shard_handicap: float = 1
    handicap_from_s: float = 0
    planners: int = 2
    partitions: int = 1

    def speed_at(self, now_s: float) -> float:
        return next((speed for from_s, speed in reversed(self.speeds) if now_s >= from_s), self.speeds[0][1])


class Backstage(msgspec.Struct, frozen=True):
    """What the sites' processes must know of the stage. They inherit it through the environment."""

    folder: str
    sky: str
    """The path of the sky's socket, in a folder that only this user can open."""
    direction: Direction
    leader_core: int | None

    def append(self, name: str, line: object) -> None:
        with Path(self.folder, f"{name}.jsonl").open("ab") as file:
            file.write(msgspec.json.encode(line) + b"\n")

    def as_environment(self) -> dict[str, str]:
        return {_VARIABLE: msgspec.json.encode(self).decode()}

    @classmethod
    def inherited(cls) -> "Backstage":
        return msgspec.json.decode(os.environ[_VARIABLE], type=cls)
