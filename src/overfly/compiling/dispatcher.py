"""A numba dispatcher that compiles no more than it must, and keeps the result in Overfly's cache."""

import hashlib
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import cached_property
from typing import Any

from numba import types
from numba.core.caching import NullCache
from numba.core.compiler_lock import global_compiler_lock
from numba.core.errors import NumbaError
from numba.core.registry import CPUDispatcher

from overfly.compiling import cache
from overfly.compiling.digests import digest_of
from overfly.compiling.signatures import NamedTuples, Signature, describe


class Cached(CPUDispatcher):  # type: ignore[misc]
    def __init__(self, function: Callable[..., object], **options: object) -> None:
        super().__init__(function, targetoptions={"nopython": True, "no_cfunc_wrapper": True, **options})

    @cached_property
    def _digest(self) -> str:
        return digest_of(self)

    def entry(self, signature: Signature) -> cache.Entry | None:
        """Return the place in the cache of the machine code for this signature and this processor."""
        if (root := cache.root()) is None:
            return None
        named: NamedTuples = {}
        arguments = [describe(kind, named) for kind in signature]
        facts = self._digest, arguments, named, self.targetctx.codegen().magic_tuple(), "sealed"
        return cache.Entry(root / f"{self.__name__}-{hashlib.sha256(repr(facts).encode()).hexdigest()[:32]}")

    def compile(self, sig: Signature) -> Any:
        with global_compiler_lock, ExitStack() as held:
            if sig in self.overloads or (entry := self.entry(sig)) is None:
                return super().compile(sig)
            with suppress(OSError):
                held.enter_context(entry.turn())
            misses = self.stats.cache_misses.total()
            try:
                if not entry.filled_bytes():
                    entry.empty()
                entry.attach(self)
                entry_point = super().compile(sig)
            except NumbaError:
                raise
            except Exception:
                # The kernel could not be saved, as on a full disk, or its files can be neither loaded nor deleted.
                self._cache = NullCache()
                with suppress(OSError):
                    entry.empty()
                return super().compile(sig)
            if self.stats.cache_misses.total() > misses:
                entry.seal()
            return entry_point


class Kernel(Cached):
    """A compiled function, for Python and for other kernels to call.

    The wrapper that unpacks Python's objects can take longer to compile than the function. So other kernels call
    `bare`, which has none, and which Python must never call.
    """

    def __init__(self, function: Callable[..., object], **options: object) -> None:
        super().__init__(function, **options)
        self.bare = Cached(function, **options, no_cpython_wrapper=True)
        self._first_entry_point: object = None

    def only_entry_point(self) -> object:
        """Return the machine code as a Python function, or None unless it has been compiled for just one signature."""
        if len(self.overloads) != 1:
            return None
        if self._first_entry_point is None:
            self._first_entry_point = self.compile(self.signatures[0])
        return self._first_entry_point

    def compile(self, sig: Signature) -> Any:
        """Drop the intermediate code, which numba keeps for other kernels to link. They link only `bare`."""
        with global_compiler_lock:
            entry_point = super().compile(sig)
            for overload in self.overloads.values():
                overload.library._shared_module = None
        return entry_point

    def get_call_template(self, args: Signature, kws: dict[str, types.Type]) -> Any:
        """Numba would otherwise compile the kernel and all its callees again for each constant that it is given."""
        plain = {name: types.unliteral(kind) for name, kind in kws.items()}
        return self.bare.get_call_template(tuple(map(types.unliteral, args)), plain)

    def get_overload(self, sig: Signature) -> Any:
        return self.bare.get_overload(sig)
