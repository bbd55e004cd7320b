"""A study of an export plays its jobs at their rate and in their daylight, and buys what the fleet lacks."""

from datetime import timedelta
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from overfly.backup.export import export
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import JobRecord
from overfly.model.jobs.job_format import parse_job
from overfly.orders.areas import Tile
from overfly.orders.recipes import Terms, job_over
from overfly.studies.inputs import FLEET, WORKLOAD
from overfly.studies.study import read_study
from overfly.studies.variants import Variant, make_variants
from overfly.workloads.workload import read_workload
from tests.fleets import SMALL, small

DAY_S, HOUR_S = 86_400, 3600


def exported(folder: Path, until_s: float, terms: Terms) -> Variant:
    """Export ten jobs, from the first to the last moment of the hour before `until_s`."""
    histories = {}
    for number in range(10):
        at_s, key = until_s - 400 * number, f"job{number}"
        record = JobRecord(key, "accepted", "", "routine", 0, 0, 0, submitted_s=at_s)
        histories[key] = JobHistory(record, job_over([Tile(69, 30)], "mosaic", terms), (), (), ())
    client = Mock(history=histories.get)
    jobs = [SimpleNamespace(job=it.record) for it in histories.values()]
    client.snapshot.return_value = Mock(now_s=until_s, segments=0, jobs=jobs)
    client.logbook.return_value = Mock(outages=[], refusals=[], unread_sites=())
    client.fleet_status.return_value = Mock(hosts=[])
    return make_variants(read_study(Path(export(client, folder, HOUR_S).study), {"fleet": SMALL}))[0]


@pytest.mark.parametrize("until_s", [HOUR_S, 6 * HOUR_S + 0.06, 3 * DAY_S + 100.94])
def test_the_jobs_of_an_hour_arrive_at_their_rate_whichever_hour_it_was(
    tmp_path: Path, until_s: float
) -> None:
    variant = exported(tmp_path, until_s, Terms(key="k"))
    assert (variant.inputs.jobs, variant.inputs.hours) == (10, pytest.approx(1, abs=0.002))
    variant.run(1, load=5).write(run := tmp_path / "run")
    times_s = [it.at_s for it in read_workload(run / WORKLOAD)]
    assert len(times_s) == 50 and max(times_s) - min(times_s) == pytest.approx(HOUR_S, abs=5)


def test_a_job_of_half_a_year_on_is_played_on_its_own_date_with_that_days_orbits(tmp_path: Path) -> None:
    until_s = 180 * DAY_S + 6 * HOUR_S
    opens = small().epoch + timedelta(seconds=until_s)
    terms = Terms(key="k", window=(opens, opens + timedelta(hours=2)))
    exported(tmp_path, until_s, terms).run(1).write(run := tmp_path / "run")
    fleet, last = load_fleet(run / FLEET), read_workload(run / WORKLOAD)[-1]
    assert fleet.epoch + timedelta(seconds=last.at_s) == opens
    assert parse_job(last.job, fleet).steps[0].window == terms.window
    assert fleet.satellites == small().satellites


def test_a_station_of_the_base_is_not_bought_again() -> None:
    def bought(*base: str) -> str:
        study = read_study(None, {"fleet": SMALL, "purchases": True, "base": [*base, "load = 0.5"]})
        return make_variants(study)[-1].name

    assert "tahiti" in bought()
    for name in ("tahiti", "papeete"):
        assert "tahiti" not in bought(
            f'station += {{ name = "{name}", lat = -17.6, lon = -149.6, antennas = 2 }}'
        )
