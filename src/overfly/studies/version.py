"""Says exactly which code a result comes from, so that results of different code are never mixed."""

import hashlib
import sys
from importlib import import_module, metadata
from pathlib import Path

_LIBRARIES = ("numba", "numpy", "sgp4")
"""Those whose arithmetic a plan depends on."""
_PLUG_INS = "overfly.operations"


def code_version(*other_packages: str) -> dict[str, str]:
    """Return a digest of Overfly's source and the other packages', and the versions of what they run on."""
    plug_ins = {entry.dist.name for entry in metadata.entry_points(group=_PLUG_INS) if entry.dist}
    return {
        "Python": "{}.{}".format(*sys.version_info),
        **{name: metadata.version(name) for name in (*_LIBRARIES, *sorted(plug_ins))},
        **{f"the source of {package}": _source_digest(package) for package in ("overfly", *other_packages)},
    }


def _source_digest(package: str) -> str:
    folder, digest = Path(next(iter(import_module(package).__path__))), hashlib.sha256()
    for path in sorted(folder.rglob("*.py")):
        digest.update(path.relative_to(folder).as_posix().encode())
        digest.update(hashlib.sha256(path.read_bytes()).digest())
    return digest.hexdigest()[:16]
