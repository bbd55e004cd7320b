# `make demo` and `make test` need only Python 3.11+ and make. They install into .venv and ~/.cache/overfly.

PYTHON ?= python3
BIN := .venv/bin
READY := .venv/.ready
# For `quick` and `coverage`. Some tests start a whole small fleet, so each worker gets two cores.
WORKERS ?= $(shell n=$$(( $$(nproc) / 2 )); echo $$(( n < 1 ? 1 : n > 12 ? 12 : n )))

.PHONY: demo bench test pools quick lint docs coverage setup lock

demo: $(READY)
	$(BIN)/overfly demo

# Other inputs go in ARGS: `make bench ARGS=--help`.
bench: $(READY)
	$(BIN)/python -m benchmarks main_job $(ARGS)

test: lint pools

pools: $(READY)
	$(BIN)/python -m tests.pools

# The packages whose tests start no node and play no whole simulation. `make test` has these too.
QUICK := aio api audit backup cli compiling contacts dtn ground interchange manual model orbits orders planning \
	reports resources runs satellite security weather workloads
quick: $(READY)
	$(BIN)/pytest -q -n $(WORKERS) --dist worksteal $(addprefix tests/,$(QUICK)) --ignore tests/dtn/wire/test_hdtn.py

lint: $(READY)
	$(BIN)/ruff check
	$(BIN)/ruff format --check
	$(BIN)/mypy
	$(BIN)/lint-imports

# The site goes to build/site. A broken link fails the build.
docs: $(READY)
	rm -rf build/pages && mkdir -p build/pages/benchmarks build/pages/tests
	ln -sr README.md CHANGELOG.md CONTRIBUTING.md LICENSE docs journal examples deploy build/pages
	ln -sr benchmarks/README.md build/pages/benchmarks
	ln -sr tests/README.md build/pages/tests
	$(BIN)/mkdocs build

# The tests again, measured in every process that they start. `make coverage TESTS=tests/model` runs only some.
coverage: $(READY)
	$(BIN)/coverage erase
	$(BIN)/coverage run -m pytest -q -n $(WORKERS) --dist worksteal $(TESTS)
	$(BIN)/coverage combine --quiet
	$(BIN)/coverage html --quiet
	$(BIN)/coverage report

setup: $(READY)

$(READY): pyproject.toml requirements.lock scripts/setup.sh
	PYTHON=$(PYTHON) sh scripts/setup.sh
	touch $@

# Run this after changing the dependencies in pyproject.toml. It needs uv, and keeps the pins that still fit.
lock:
	uv pip compile --quiet --universal --python-version 3.11 --all-extras --no-annotate \
		--custom-compile-command "make lock" --output-file requirements.lock pyproject.toml
