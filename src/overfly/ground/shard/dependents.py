"""An index from each node to the jobs that depend on it, so that a node's failure needs no scan of all jobs."""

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
        """Return the keys of the jobs that depend on `node`, in the order in which they were added."""
        return list(self._jobs.get(node, ()))
