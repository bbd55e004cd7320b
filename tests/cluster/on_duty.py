"""What an operator does in a cluster's console and at its command line, over TLS, while hosts die."""

import json
import subprocess
import sys
from functools import partial

from playwright.sync_api import Page, expect

from overfly.client import Client
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.jobs.job_format import parse_job
from overfly.model.operations.outage import PlannedOutage
from overfly.runtime.cluster.credentials import HostBundle
from overfly.runtime.release import release
from overfly.studies.study import read_study
from overfly.studies.variants import make_variants
from overfly.workloads.faults import read_faults
from overfly.workloads.workload import read_workload
from tests.cluster.browser import page_at, sign_in
from tests.cluster.fleets import eventually
from tests.cluster.hosts import Hosts, command
from tests.fleets import JOB

REASON = "<img src=x> & a drill"


def lose_a_host_and_then_the_leader(hosts: Hosts, victim: str) -> None:
    """`victim` is a host without a control site."""
    bundle = HostBundle.open(hosts.bundles)
    with hosts.client() as client:
        eventually(lambda: {host.release for host in client.fleet_status().hosts} == {release()})
        leader = eventually(lambda: client.fleet_status().leader)
        urls = bundle.cluster.layout(bundle.fleet).urls(tls=True)
        with page_at(next(url for site, url in urls.items() if site != leader)) as page:
            sign_in(page, bundle.token)
            expect(page.locator("#account")).to_contain_text("(first token) · operator")
            client.submit(JOB | {"key": "unwanted", "deadline_s": 100_000, "not_before_s": 500_000})
            page.get_by_role("link", name="Status").click()
            _lose(hosts, client, page, victim)
            hosts.stop(next(host.name for host in bundle.cluster.hosts if leader in host.nodes), kill=True)
            expect(page.locator("#readiness tr", has_text=leader)).to_contain_text("does not hear it")
            eventually(lambda: client.fleet_status().leader not in (None, leader))
            # The console repeats a change only ten times, so the new leader must be serving.
            eventually(lambda: [it.name for it in client.fleet_status().sites if it.not_ready] == [leader])
            _use_the_controls(client, page)
        _export(hosts, client, victim)


def _lose(hosts: Hosts, client: Client, page: Page, victim: str) -> None:
    nodes = next(host.nodes for host in client.fleet_status().hosts if host.name == victim)

    def open_incidents() -> list[str | None]:
        listed = client.incidents(limit=500).incidents
        return [it.host for it in listed if it.state == "open" and set(it.about) & set(nodes)]

    # A host that has started late has outages from before that. They must have ended, or they would be listed too.
    for satellite in (it.name for it in load_fleet(hosts.fleet).satellites if it.name in nodes):
        eventually(partial(hosts.has_heard, satellite))
    eventually(lambda: not open_incidents())
    hosts.stop(victim, kill=True)
    expect(page.locator("#hosts tr", has_text=victim)).to_contain_text("silent for")
    expect(page.locator("#age")).to_contain_text("hosts down")
    expect(page.locator("#incidents")).to_contain_text(f"host {victim} (")

    def open_incidents_once_several_are_missed() -> list[str | None]:
        down = next(host.down for host in client.fleet_status().hosts if host.name == victim)
        about_it = open_incidents() if len(down or ()) > 2 else []
        return about_it if victim in about_it else []

    assert eventually(open_incidents_once_several_are_missed) == [victim]
    line = [sys.executable, "-m", "overfly", "status", "--data", str(hosts.bundles)]
    told = subprocess.run(line, capture_output=True, text=True, check=True).stdout.splitlines()
    assert "SILENT for" in next(row for row in told if row.startswith(victim))
    as_json = json.loads(subprocess.run([*line, "--json"], capture_output=True, check=True).stdout)
    assert victim in [host["name"] for host in as_json["hosts"] if host["is_silent"]]

    client.add_outage(PlannedOutage(victim, 10**7, 60))
    assert {outage.node for outage in client.outages().outages} == set(nodes)
    client.remove_outage(victim)
    assert client.outages().outages == ()


def _use_the_controls(client: Client, page: Page) -> None:
    page.get_by_label("Reason").fill(REASON)
    page.get_by_role("button", name="Pause admission").click()
    expect(page.locator("#admission")).to_contain_text(REASON)
    assert client.admission().pause.reason == REASON
    page.get_by_role("button", name="Resume admission").click()
    expect(page.locator("#admission")).to_contain_text("The fleet admits jobs")
    assert client.admission().pause is None

    page.get_by_role("link", name="Fleet").click()
    page.get_by_role("button", name="Latency against target").click()
    page.locator("a.job", has_text="unwanted").click()
    page.once("dialog", lambda question: question.accept())
    page.get_by_role("button", name="Cancel the job").click()
    expect(page.locator("#job .pill")).to_have_text("cancelled")
    assert client.status("unwanted").status == "cancelled"

    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("Token")).to_be_visible()
    assert page.evaluate("sessionStorage.length") == 0


def _export(hosts: Hosts, client: Client, victim: str) -> None:
    nodes = next(host.nodes for host in client.fleet_status().hosts if host.name == victim)
    eventually(lambda: any(it.node in nodes for it in client.logbook(1e9, outages=True).outages))
    command("export", "--data", hosts.bundles, "--out", out := hosts.folder / "week")
    (line,) = read_workload(out / "workload.jsonl")
    fleet = load_fleet(hosts.fleet)
    assert parse_job(line.job, fleet) == client.history("unwanted").job and line.cancel_at_s > line.at_s
    assert set(nodes) & {fault.node for fault in read_faults(out / "faults.jsonl", fleet)}
    assert len(make_variants(read_study(out / "study.toml", {"fleet": hosts.fleet}))) == 5
