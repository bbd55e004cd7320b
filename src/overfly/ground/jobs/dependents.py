"""An index of the jobs that depend on each node, so that a change in a node costs the same however many are live."""

from collections.abc import Collection


class Dependents:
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
        """Return the jobs that depend on a node, in the order in which they came to."""
        return list(self._jobs.get(node, ()))
