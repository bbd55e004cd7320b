# `OVERFLY_URL` beat `--data`

**Mechanism.** Hosts and input files. **Harm.** Wrong answer.

**How it showed.** With `OVERFLY_URL` naming one fleet, `overfly cancel port --data B` cancelled that fleet's job, and not B's.

**Found by.** A tester of the clients' tools, on real processes.

**Cause.** A URL came first, wherever it had come from.

**Fix.** `--data` on the command line sets aside `OVERFLY_URL` and its `OVERFLY_TOKEN`. With `--url` beside it, the command exits with 2.

**Test.** `test_an_option_names_the_fleet_whatever_the_environment_says`.

**Cost.** A script that gave both options must drop one.
