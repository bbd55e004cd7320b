"""A batch on real processes, whose site and then whose leader are killed on the way."""

import json
from pathlib import Path

from overfly.client import Client, Principal
from tests.cluster.fleets import events, eventually, family, overfly, survivors, three_site_fleet
from tests.simulation.stage import chain

COUNT = 150


def test_each_job_of_a_batch_gets_one_true_answer_though_sites_are_killed(tmp_path: Path) -> None:
    data = tmp_path / "data"
    jobs = [
        chain(f"j{i}", lon=i * 7 % 360 - 180, size_mb=10, deadline_s=40_000 if i % 10 else 1)
        for i in range(COUNT)
    ]
    feasible = {job["key"] for job in jobs if job["deadline_s"] > 1}
    with overfly("up", "--fleet", three_site_fleet(tmp_path), "--data", data, "--speed", 1) as launcher:
        eventually((data / "endpoints.json").exists, launcher)
        urls = json.loads((data / "endpoints.json").read_text())["urls"]
        with Client.from_folder(data, retry_for_s=600) as operator:
            token = operator.add_tokens([Principal(name, "analyst") for name in ("ada", "bo")])["ada"]
        with Client(urls, token, retry_for_s=600) as client:
            answers = []
            for answer in client.submit_all(jobs):
                answers.append(answer)
                if len(answers) in (30, 90):
                    site = "svalbard" if len(answers) == 30 else events(data, "elected")[-1]["node"]
                    for process in survivors(family(launcher), site):
                        process.kill()
            assert sorted(answer.line for answer in answers) == list(range(1, COUNT + 1))
            assert {answer.key for answer in answers if answer.job} == feasible
            assert {job.key for job in client.jobs()} == feasible
            assert {answer.key for answer in client.submit_all(jobs) if answer.code == 200} == feasible
    admitted = [event["job"] for event in events(data, "admitted")]
    assert len(admitted) == len(set(admitted))
