"""The overfly command. Each command imports what it needs when it runs, so `--help` stays quick."""

import os


def main() -> None:
    # Hundreds of node processes must not each start a thread per core. numpy reads this when it loads.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    try:
        from overfly.cli.app import app
    except KeyboardInterrupt:
        raise SystemExit(130) from None  # as `Exit.INTERRUPTED`, which has not loaded

    app(prog_name="overfly")
