"""Every test is in just one of the two pools, and real fleets share no core with the other tests while both run."""

import pytest

from tests.commits import ROOT
from tests.pools import LONGEST, pools


@pytest.mark.parametrize("count", [1, 2, 7, 8, 32])
def test_the_pools_have_all_cores_in_turn_or_divide_them(count: int) -> None:
    cores = list(range(4, 4 + count))
    others, real = pools(cores, 1e12)
    assert [*others.cores, *real.cores] == (cores if count >= 8 else cores * 2)
    assert 1 <= real.workers <= len(real.cores) and others.workers == len(others.cores) >= 1


def test_a_machine_with_little_memory_gets_fewer_workers() -> None:
    assert sum(pool.workers for pool in pools(range(64), 24e9)) <= 8


def test_one_pool_leaves_out_just_the_files_of_the_other_which_begins_with_the_longest() -> None:
    others, real = pools(range(8), 1e12)
    files = [word for word in real.selection if not word.startswith("-")]
    assert [word for word in others.selection if not word.startswith("--dist")] == [
        f"--ignore={it}" for it in files
    ]
    assert {str(path.relative_to(ROOT)) for path in ROOT.glob("tests/cluster/**/test_*.py")} <= set(files)
    assert [file.rpartition("/test_")[2] for file in files[: len(LONGEST)]] == [
        f"{name}.py" for name in LONGEST
    ]
