"""Which jobs each node matters to, so that news of a node costs the same however many jobs are live."""

from collections.abc import Collection


class Reliance:
    def __init__(self) -> None:
        self._jobs: dict[str, dict[str, None]] = {}
        self._nodes: dict[str, set[str]] = {}

    def add(self, job: str, nodes: Collection[str]) -> None:
        self._nodes.setdefault(job, set()).update(nodes)
        for node in nodes:
            self._jobs.setdefault(node, {})[job] = None

    def forget(self, job: str) -> None:
        for node in self._nodes.pop(job):
            del self._jobs[node][job]

    def jobs(self, node: str) -> list[str]:
        """In the order in which they came to rely on it."""
        return list(self._jobs.get(node, ()))
