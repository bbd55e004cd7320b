"""Most benchmarks are too slow to run here, but none may be left behind when the code moves."""

import pkgutil
import sys

import pytest

import benchmarks
from benchmarks.__main__ import main

SHARED = {"__main__", "harness", "fault_verdict", "process_times", "peak", "local_cluster"}


@pytest.mark.parametrize("name", sorted({m.name for m in pkgutil.iter_modules(benchmarks.__path__)} - SHARED))
def test_a_benchmark_loads_from_the_entry_point_and_says_what_it_measures(name, capsys):
    with pytest.raises(SystemExit) as stopped:
        main([name, "--help"])
    benchmark = sys.modules[f"benchmarks.{name}"]
    assert stopped.value.code == 0
    assert benchmark.__doc__.splitlines()[0] in capsys.readouterr().out
    assert callable(benchmark.run)
