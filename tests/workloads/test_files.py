import gzip
import hashlib
import json

import pytest

from overfly.model.errors import InputError
from overfly.model.fleets.variation import EXACT, Variation
from overfly.workloads.faults import read_faults, read_variation, write_faults
from overfly.workloads.workload import Submission, read_workload, write_workload
from tests.fleets import kestrel

FLEET = kestrel()


@pytest.mark.parametrize("name", ["day.jsonl", "day.jsonl.gz"])
def test_a_workload_survives_its_file_invalid_jobs_and_all(tmp_path, name):
    workload = [Submission(1, {"key": "a"}, cancel_at_s=5), Submission(1, None), Submission(2.5, "junk")]
    write_workload(tmp_path / name, workload)
    assert read_workload(tmp_path / name) == workload


def test_nan_in_a_job_blank_lines_and_annotations_break_no_line(tmp_path):
    path = tmp_path / "day.jsonl"
    path.write_text('\n{"at": 1, "job": {"deadline_s": NaN}, "comment": "odd"}\n\n')
    assert [submission.at_s for submission in read_workload(path)] == [1]


@pytest.mark.parametrize(
    ("line", "complaint"),
    [
        (b'{"at": 9, "job": {', "not JSON"),
        (b"\xff\xfe\xfa", "not text in UTF-8"),
        (b"[" * 100_000, "not JSON"),
        (b"[9]", "must be a JSON object"),
        (b'{"job": {}}', "`at` is missing"),
        (b'{"at": 9}', "`job` is missing"),
        (b'{"at": 4, "job": {}}', "sort the lines"),
        (b'{"at": 9, "job": {}, "cancel_at": 8}', "`cancel_at` must be"),
        (b'{"at": 9, "job": {}, "cancelat": 10}', "did you mean 'cancel_at'"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_broken_workload_line_is_named(tmp_path, line, complaint):
    path = tmp_path / "day.jsonl"
    path.write_bytes(b'{"at": 5, "job": {}}\n' + line)
    with pytest.raises(InputError, match=f"day.jsonl, line 2: .*{complaint}"):
        read_workload(path)


def test_a_missing_or_cut_off_file_is_named(tmp_path):
    path = tmp_path / "day.jsonl.gz"
    with pytest.raises(InputError, match="cannot be read"):
        read_workload(path)
    path.write_bytes(gzip.compress(b'{"at": 5, "job": {}}\n')[:-9])
    with pytest.raises(InputError, match="damaged"):
        read_workload(path)


def faults_from(tmp_path, *lines):
    path = tmp_path / "faults.jsonl"
    path.write_text("\n".join(map(json.dumps, lines)))
    return read_faults(path, FLEET)


VARY = {"at": 0, "kind": "vary", "seed": 1, "step_time": [0.9, 1.3]}
REBOOT = {"at": 0, "kind": "reboot", "node": "a-017"}


def test_a_vary_line_gives_the_factors_of_the_contract(tmp_path):
    faults = faults_from(tmp_path, VARY, REBOOT)
    variation = read_variation(tmp_path / "faults.jsonl")
    assert [fault.line() for fault in faults] == [REBOOT]
    assert variation.time_factor("port-17", "mask") == pytest.approx(0.98016, abs=5e-6)
    assert variation.size_factor("port-17", "mask") == 1
    write_faults(tmp_path / "again.jsonl", faults, variation)
    assert list(map(json.loads, (tmp_path / "again.jsonl").read_text().splitlines())) == [VARY, REBOOT]


def test_a_contact_is_named_by_its_sorted_nodes_and_its_whole_second():
    share = int(hashlib.sha256(b"7/link_rate/a-017/oregon/120").hexdigest()[:16], 16) / 2**64
    assert Variation(7, link_rate=(0.5, 1)).rate_factor("oregon", "a-017", 120.9) == 0.5 + share / 2


def test_without_a_vary_line_the_world_is_exact(tmp_path):
    faults_from(tmp_path, REBOOT)
    assert read_variation(tmp_path / "faults.jsonl") == read_variation(None) == EXACT


@pytest.mark.parametrize(
    ("lines", "said"),
    [
        ([REBOOT, VARY], "line 2: .* make it the first line"),
        ([VARY, VARY], "line 2: .* one `vary` line at most"),
        ([VARY | {"at": 5}], "set `at` to 0"),
        ([{"at": 0, "kind": "vary"}], "`seed` is missing"),
        ([VARY | {"step_time": [1.3, 0.9]}], "`step_time` goes down from 1.3 to 0.9"),
        ([VARY | {"step_time": 1.3}], r"`step_time` must be \[low, high\]"),
        ([VARY | {"output_size": [0, 1]}], "`output_size` must be"),
        ([VARY | {"link_rate": [0.8, 1.2]}], "`link_rate` must be .* to 1, not"),
        ([VARY | {"link_rates": [0.8, 1]}], "did you mean 'link_rate'"),
    ],
)
def test_a_bad_vary_line_is_explained(tmp_path, lines, said):
    with pytest.raises(InputError, match=said):
        faults_from(tmp_path, *lines)


def test_faults_give_back_their_lines(tmp_path):
    lines = [
        {"at": 0, "kind": "miss", "node": "a-017"},
        {"at": 1, "kind": "reboot", "node": "a-017", "for_s": 300},
        {"at": 2, "kind": "isolate", "nodes": ["svalbard", "troll"], "for_s": 60},
        {"at": 3, "kind": "rollback", "node": "oregon", "for_s": 10, "age_s": 600},
        {"at": 301, "kind": "dropout", "node": "a-017"},
    ]
    assert [fault.line() for fault in faults_from(tmp_path, *lines)] == lines


@pytest.mark.parametrize(
    ("line", "complaint"),
    [
        ({"kind": "rebot", "node": "a-002"}, "did you mean 'reboot'"),
        ({"kind": "reboot", "node": "svalbad"}, "did you mean 'svalbard'"),
        ({"kind": "reboot"}, "`node` is missing"),
        ({"kind": "reboot", "node": "a-002", "for": 60}, "did you mean 'for_s'"),
        ({"kind": "pause", "node": "a-001"}, "still holds"),
        ({"kind": "rollback", "node": "a-002"}, "`age_s` is missing"),
        ({"kind": "miss", "node": "a-002", "for_s": 5}, "has no `for_s`"),
        ({"kind": "isolate", "nodes": ["a-002"]}, "no station"),
    ],
)
def test_a_broken_fault_line_is_named(tmp_path, line, complaint):
    with pytest.raises(InputError, match=f"line 2: .*{complaint}"):
        faults_from(tmp_path, {"at": 0, "kind": "reboot", "node": "a-001", "for_s": 60}, {"at": 9, **line})
