"""Identifies the code that produced a result, so that results from different versions are never mixed."""

import hashlib
import sys
from importlib import import_module, metadata
from pathlib import Path

_LIBRARIES = ("numba", "numpy", "sgp4")
"""The libraries whose numerical results affect plans, so that another version could change a study's figures."""
_PLUG_INS = "overfly.operations"


def code_version(*other_packages: str) -> dict[str, str]:
    """Return a description of the installed code, for comparing between machines and between studies.

    It has the versions of Python, the numerical libraries and any plug-ins, and a hash of the source of Overfly and of
    each of `other_packages`.
    """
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
