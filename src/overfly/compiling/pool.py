"""Compiles the kernels on several cores, ahead of their first use.

A kernel's argument types are otherwise known only when it is called, so `signatures.json` lists them. The list only
saves time: a kernel that it lacks, or has wrongly, is compiled when it is first called.
"""

import json
import pkgutil
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from numba.core.errors import NumbaError

from overfly.compiling import cache
from overfly.compiling.dispatcher import Kernel
from overfly.compiling.signatures import NamedTuples, Signature, describe, read
from overfly.model.errors import OverflyError
from overfly.processes.parallel import usable_cores
from overfly.processes.worker import Worker

LIST = Path(__file__).with_name("signatures.json")
_MOST_WORKERS = 8
"""Each worker takes about 400 MB, and more of them would only wait for the longest kernel."""
_REPORTS = 10


class Use(NamedTuple):
    """A kernel that Python calls, and the types that it is called with."""

    kernel: Kernel
    signature: Signature

    @property
    def name(self) -> str:
        return f"{self.kernel.__module__}:{self.kernel.__name__}"

    @property
    def cached_bytes(self) -> int:
        entry = self.kernel.entry(self.signature)
        return entry.filled_bytes() if entry else 0


def compile_missing(say: Callable[[str], None], cores: int | None = None, listing: Path = LIST) -> None:
    """Compile the listed kernels that the cache lacks, and `say` how that goes. Say nothing if it has them all."""
    if cache.root() is None:
        say("No cache folder can be written, so every start compiles for minutes. Set XDG_CACHE_HOME.")
    elif missing := [use for use in listed(listing) if not use.cached_bytes]:
        cache.drop_unused()
        count = min(len(missing), usable_cores(), _MOST_WORKERS, cores or _MOST_WORKERS)
        say(f"Compiling {len(missing)} numeric kernels, {count} at a time. This is needed only once.")
        try:
            for done, _ in enumerate(_compile_each(missing, count), 1):
                if done * _REPORTS // len(missing) > (done - 1) * _REPORTS // len(missing):
                    say(f"  {done} of {len(missing)} compiled")
        except OverflyError as error:
            say(f"The rest are compiled one at a time, since {error}.")


def _compile_each(uses: list[Use], count: int) -> Iterator[None]:
    """Compile `uses` in `count` processes, and yield whenever one is done."""

    def compile_one(number: int) -> None:
        with suppress(NumbaError):
            uses[number].kernel.compile(uses[number].signature)

    if count == 1:
        yield from map(compile_one, range(len(uses)))
        return
    with ExitStack() as forked:
        workers = [forked.enter_context(closing(Worker("the compiler", compile_one))) for _ in range(count)]
        answers = {worker: worker.ask(number) for number, worker in enumerate(workers)}
        waiting = iter(range(count, len(uses)))
        while answers:
            yield answers.pop(worker := Worker.first_free(list(answers)))()
            if (number := next(waiting, None)) is not None:
                answers[worker] = worker.ask(number)


def listed(listing: Path = LIST) -> Iterator[Use]:
    content = json.loads(listing.read_text())
    for name, *arguments in content["kernels"]:
        with suppress(ImportError, AttributeError, TypeError):
            if isinstance(kernel := pkgutil.resolve_name(name), Kernel):
                yield Use(kernel, tuple(read(argument, content["named tuples"]) for argument in arguments))


def used() -> set[Use]:
    """Return all that Python has called in this process."""
    modules = [module for name, module in sys.modules.items() if name.startswith("overfly.")]
    kernels = {value for module in modules for value in vars(module).values() if isinstance(value, Kernel)}
    return {Use(kernel, signature) for kernel in kernels for signature in kernel.signatures}


def write_list(uses: set[Use], listing: Path = LIST) -> None:
    """Write the list, with the largest kernels first, so that none of those is compiled alone at the end."""
    named: NamedTuples = {}
    ordered = sorted(uses, key=lambda use: (-use.cached_bytes.bit_length(), use.name, str(use.signature)))
    rows = [json.dumps([use.name, *(describe(kind, named) for kind in use.signature)]) for use in ordered]
    kinds = [f"{json.dumps(key)}: {json.dumps(fields)}" for key, fields in sorted(named.items())]
    lines = ['{"kernels": [', ",\n".join(rows), '], "named tuples": {', ",\n".join(kinds), "}}\n"]
    listing.write_text("\n".join(lines))


if __name__ == "__main__":
    compile_missing(partial(print, flush=True))
