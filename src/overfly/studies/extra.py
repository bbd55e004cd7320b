"""Says how to install the libraries that only studies need, which are the package's extra `studies`."""

from importlib.util import find_spec

from overfly.model.errors import OverflyError

LIBRARIES = "dask", "distributed", "pandas", "pyarrow"


def require_extra() -> None:
    if missing := [name for name in LIBRARIES if find_spec(name) is None]:
        raise OverflyError(
            f"a study needs {', '.join(missing)}; install Overfly with its extra, as with `pip install '.[studies]'`"
        )
