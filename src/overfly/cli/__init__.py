"""The overfly command. Each command imports what it needs when it runs, so `--help` stays quick."""

import importlib
import os


def main(commands: str = "app") -> None:
    """Run the application of this package's module `commands`."""
    # Hundreds of node processes must not each start a thread per core. numpy reads this when it loads.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    try:
        app = importlib.import_module(f"{__name__}.{commands}").app
    except KeyboardInterrupt:
        raise SystemExit(130) from None  # as `Exit.INTERRUPTED`, which has not loaded

    app(prog_name="overfly")


def light_main() -> None:
    """Run the command of the light client."""
    try:
        main("light_app")
    except ModuleNotFoundError as error:
        raise SystemExit(
            f"overfly: this needs {error.name}, which the light client lacks; install overfly in its place"
        ) from None
