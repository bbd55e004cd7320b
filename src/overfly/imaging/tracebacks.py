"""Says where a plug-in raised an error: in full on standard error, and in one line for its job's reason."""

import traceback
from pathlib import Path
from types import FrameType, TracebackType

_CALLERS = ("overfly", "importlib")


def print_traceback(error: BaseException) -> None:
    """Print the traceback from the plug-in's first frame on, if it got that far."""
    if entry := _entry(error):
        traceback.print_exception(type(error), error, entry)


def described(error: BaseException, module: str) -> str:
    """Return the error's type, the last line that it passed in the package of `module`, and its message.

    The message comes last, since a reason may be cut short.
    """
    place, text = "", str(error)
    if entry := _entry(error):
        passed = list(traceback.walk_tb(entry))
        frame, line = ([it for it in passed if _package(it[0]) == module.partition(".")[0]] or passed)[-1]
        place = f" at {Path(frame.f_code.co_filename).name}:{line} in {frame.f_code.co_name}"
    return type(error).__name__ + place + (text and f": {text if text.isprintable() else repr(text)}")


def _entry(error: BaseException) -> TracebackType | None:
    entry = error.__traceback__
    while entry and _package(entry.tb_frame) in _CALLERS:
        entry = entry.tb_next
    return entry


def _package(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]
