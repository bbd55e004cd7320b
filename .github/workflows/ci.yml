name: CI

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.ref }}
  cancel-in-progress: ${{ github.event_name == 'pull_request' }}

jobs:
  test:
    runs-on: ubuntu-latest
    # As root on Debian, .ci/run installs all that the tests use, Chromium included.
    # --init reaps the processes that the fault tests orphan.
    container:
      image: debian:bookworm
      options: --init --shm-size 2g
    # The tests take about four hours of one core, and a hosted runner has four cores.
    timeout-minutes: 180
    steps:
      - uses: actions/checkout@v4
      - run: .ci/run
      - uses: actions/upload-artifact@v4
        with:
          name: docs
          path: build/site
      # pytest keeps the folder of each test that has failed, with its fleet's record and logs.
      - uses: actions/upload-artifact@v4
        if: failure()
        with:
          name: failed-tests
          path: /tmp/pytest-of-*/pytest-[0-9]*
