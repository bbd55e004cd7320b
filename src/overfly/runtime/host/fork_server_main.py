"""Starts the fork server, with all that satellites use side by side in memory: see `processes/sharing.py`.

That has to be arranged before anything else is imported.
"""

import importlib
import sys
from pathlib import Path

from overfly.processes import sharing

_OWN_SOURCES = (
    "satellite/*",
    "dtn/**/*",
    "model/*",
    "imaging/*",
    "contacts/*",
    "orbits/*",
    "security/*",
    "runtime/*",
    "runtime/radio/*",
    "runtime/node/*",
)
"""The code that satellites run. To leave some out of these lists costs only memory."""
_STANDARD_SOURCES = ("asyncio/*", "contextlib", "hmac", "pathlib", "socket", "threading")
_LIBRARIES = ("cbor2", "cryptography.x509", "msgspec", "numba", "psutil", "sqlite3", "uvloop")
_SATELLITE = ("overfly.satellite.core", "overfly.runtime.node.ports")


def _files(folder: Path, patterns: tuple[str, ...]) -> list[Path]:
    return [path for pattern in patterns for path in sorted(folder.glob(f"{pattern}.py"))]


def main() -> None:
    own = _files(Path(__file__).parents[2], _OWN_SOURCES)
    sharing.gather_names([*own, *_files(Path(importlib.__file__).parents[1], _STANDARD_SOURCES)])
    for modules in (_LIBRARIES, _SATELLITE):
        for module in modules:
            importlib.import_module(module)
        sharing.plug_holes()
    from overfly.runtime.host import fork_server

    fork_server.main(int(sys.argv[1]), int(sys.argv[2]))


if __name__ == "__main__":
    main()
