#!/bin/sh
# Makes .venv with the pinned dependencies and Overfly itself. Needs no root.
set -eu
cd "$(dirname "$0")/.."
python=${PYTHON:-python3}

fail() {
    printf 'overfly setup: %s\n' "$1" >&2
    exit 1
}

# Debian and Ubuntu ship Python without ensurepip. Their pip wheel is a package of its own, which can be
# downloaded and unpacked without root, and pip runs straight from its wheel.
pip_wheel() {
    if ! ls /usr/share/python-wheels/pip-*.whl 2>/dev/null; then
        mkdir -p .tools/pip
        (cd .tools/pip && apt-get download python3-pip-whl && dpkg -x python3-pip-whl_*.deb .) >&2 || return 0
        ls .tools/pip/usr/share/python-wheels/pip-*.whl
    fi
}

"$python" -c 'import sys; sys.exit(sys.version_info < (3, 11))' 2>/dev/null ||
    fail "needs Python 3.11 or later. Install it, and if it is not python3, name it: make PYTHON=python3.12"

if ! .venv/bin/python -m pip --version >/dev/null 2>&1; then
    advice="this Python has no venv or pip. Run: sudo apt-get update && sudo apt-get install python3-venv"
    "$python" -m venv --without-pip .venv || fail "$advice"
    if ! .venv/bin/python -m ensurepip >/dev/null 2>&1; then
        wheel=$(pip_wheel | tail -n 1)
        [ -n "$wheel" ] || fail "$advice"
        .venv/bin/python "$wheel/pip" install --quiet --no-index "$wheel"
    fi
fi

echo "Installing Overfly and its dependencies into .venv (one to two minutes, the first time)"
.venv/bin/python -m pip install --quiet --disable-pip-version-check --no-compile \
    --requirement requirements.lock --editable .

# pip would write the .pyc files on one core. A few libraries ship files that are not meant to compile.
.venv/bin/python -m compileall -qq -j "$(nproc)" -x '/tests?/' src .venv/lib || true

echo "Preparing the numeric kernels (the first time, about 40 s on five cores or more, and two minutes on one)"
.venv/bin/python -m overfly.runtime.host.kernels
