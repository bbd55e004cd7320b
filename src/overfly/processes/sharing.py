"""Prepares a process's memory so that the children that it forks go on sharing as much of it as possible.

A child gets its own copy of each page that it writes to. Three things write to far more pages than they have to:

- The garbage collector marks every object that it visits. So the objects that exist by now are frozen.
- CPython's cache of attributes counts references to the names that it evicts. So it is emptied.
- Imports leave small holes all over the heap, and allocators fill those first. A child's first few thousand objects
  would each cost it a page. So the holes are plugged, and the child's objects lie side by side on new pages.
"""

import ctypes
import gc
import sys
from collections.abc import Callable
from functools import partial
from itertools import groupby, pairwise, repeat

from overfly.processes.forks import give_back_free_memory

_CLASS_BYTES, _LARGEST_CLASS_BYTES, _POOL_BYTES = 16, 512, 16_384
"""CPython keeps objects of up to 512 bytes in pools, each of which is for one multiple of 16 bytes."""
_MALLOC_PLUG_BYTES = (65_528, 4088, 248, 24)
_MOST_PLUGS = 200_000
"""The most plugs of one size. Only another kind of allocator would take so many."""
_plugs: list[list[object]] = []


def prepare_to_fork() -> None:
    """Call this once, when all that children are to share has been loaded."""
    sys._clear_type_cache()
    gc.collect()
    gc.freeze()
    give_back_free_memory()
    _plug_pools(_CLASS_BYTES, object)
    _plug_pools(2 * _CLASS_BYTES, partial(complex, 0, 1))
    for size in range(3 * _CLASS_BYTES, _LARGEST_CLASS_BYTES + 1, _CLASS_BYTES):
        _plug_pools(size, partial(bytes, size - b"".__sizeof__()))
    _plug_c_heap()


def _plug_pools(size_bytes: int, make: Callable[[], object]) -> None:
    """Make objects of one size until they fill a pool in order, which shows that it had been empty.

    Looking at them makes objects too, which may disorder two pools. So three are filled between two looks.
    """
    plugs, at_once, in_order = list[object](), 3 * _POOL_BYTES // size_bytes, 0
    while (in_order + 2) * size_bytes < 0.99 * _POOL_BYTES and len(plugs) < _MOST_PLUGS:
        plugs.extend(make() for _ in repeat(None, at_once))
        steps = groupby(id(later) - id(earlier) for earlier, later in pairwise(plugs[-at_once:]))
        in_order = max((len(list(run)) for step, run in steps if step == size_bytes), default=0)
    _plugs.append(plugs)


def _plug_c_heap() -> None:
    """Allocate blocks, the large ones first, until they come from beyond the heap's present end."""
    libc = ctypes.CDLL(None)
    libc.malloc.restype = libc.sbrk.restype = ctypes.c_size_t
    end = libc.sbrk(0)
    for size_bytes in _MALLOC_PLUG_BYTES:
        any(address >= end for address in map(libc.malloc, repeat(size_bytes, _MOST_PLUGS)))
