"""Reading a record, its figures, and what it says of itself."""

import gzip

import pytest

from overfly.audit.check import check
from overfly.audit.verdict import Rule, render
from overfly.model.errors import InputError
from tests.audit.records import CAMERA, SPARE, Draft


def test_the_figures_of_a_sound_record(draft: Draft) -> None:
    verdict = draft.passes()
    expected = {
        "wait_p95_s": 315,
        "routine_wait_p50_s": 315,
        "captures_1_wait_p99_s": 315,
        "exposure_p95_s": 45,
        "executions_per_step": 1,
        "moved_crosslinks_tb": 0.001,
        "moved_passes_tb": 0.0006,
        "peak_storage_mb": 1600,
        "longest_admission_gap_wall_s": 1,
    }
    assert {name: verdict.figures[name] for name in expected} == pytest.approx(expected)
    assert render(verdict).endswith("Every promise held.")


def test_jobs_replanned_after_a_miss(draft: Draft) -> None:
    draft.strike(250, "miss", SPARE, 260)
    draft.log(300, "alpha", "replanned", job="j", about=[SPARE])
    figures = draft.passes().figures
    assert (figures["jobs_replanned_per_miss"], figures["jobs_replanned_not_depending_on_miss"]) == (1, 1)
    draft.event("booked")["nodes"].append(SPARE)
    assert draft.passes().figures["jobs_replanned_not_depending_on_miss"] == 0


@pytest.mark.parametrize("change", [{"delivered": 0}, {"late": 1}, {"wait_p95_s": 300}, {"wait_p50_s": None}])
def test_a_summary_that_disagrees(draft: Draft, change: dict[str, object]) -> None:
    draft.summary |= change
    draft.breaks(Rule.SUMMARY, next(iter(change)))


def test_stores_are_empty_at_the_end_unless_gone_for_good(draft: Draft) -> None:
    draft.drop("released", node=CAMERA)
    draft.breaks(Rule.STORES_EMPTY, "still on e-001")
    draft.fault(330, "blackout", CAMERA)
    draft.passes()


def test_faults_are_those_that_were_asked_for(draft: Draft) -> None:
    draft.fault(20, "blackout", SPARE, 20)
    draft.faults[0]["for_s"] = 200
    draft.breaks(Rule.FAULTS, "was to last 200 s")
    draft.faults[0]["node"] = CAMERA
    draft.breaks(Rule.FAULTS, "never began")
    draft.faults.clear()
    draft.breaks(Rule.FAULTS, "not in faults.jsonl")


def test_a_short_overrun_excuses_no_fault_that_never_began(draft: Draft) -> None:
    draft.faults.append({"at": 20, "kind": "dropout", "node": SPARE})
    draft.log(30, CAMERA, "failure", kind="overrun", about=[CAMERA], jobs=[], lag_s=0.001)
    draft.call(9000, "status", 200, status="delivered")
    draft.breaks(Rule.FAULTS, "never began")


def test_violations_are_capped_and_counted(draft: Draft) -> None:
    draft.contacts += [["e-005", "e-007", 700 * i, 700 * i + 500, 10, 0] for i in range(25)]
    verdict = check(draft.write())
    assert (len(verdict.violations), verdict.counts[Rule.CONTACT]) == (10, 25)
    assert "and 15 more" in render(verdict)
    assert "BROKEN The world's rules" in render(verdict)


def test_files_may_be_gzipped_and_last_lines_torn(draft: Draft) -> None:
    folder = draft.write()
    with (folder / "events/all.jsonl").open("a") as file:
        file.write('{"t": 700, "node": "e-0')
    for name in ("events/all.jsonl", "history.jsonl", "contacts.csv"):
        (folder / f"{name}.gz").write_bytes(gzip.compress((folder / name).read_bytes()))
        (folder / name).unlink()
    assert check(folder).ok


@pytest.mark.parametrize(
    ("name", "text", "saying"),
    [
        ("summary.json", None, "has no summary.json"),
        ("summary.json", "{}", "missing required field"),
        ("contacts.csv", "a,b,start_s,end_s,mbps\ne-000,moon,0,1,1\n", "line 2: not a contact"),
        ("events/x.jsonl", '{"t": 1\n{"t": 2}\n', "x.jsonl, line 1"),
        ("events/x.jsonl", '{"t": 1, "node": "alpha", "event": "ordered"}\n', "`job`"),
        ("events/x.jsonl.gz", "plain", "cannot be read"),
    ],
)
def test_a_broken_record_is_an_error(draft: Draft, name: str, text: str | None, saying: str) -> None:
    path = draft.write() / name
    if text is None:
        path.unlink()
    else:
        path.write_text(text)
    with pytest.raises(InputError, match=saying):
        check(draft.folder)


def test_a_folder_that_is_no_record(draft: Draft) -> None:
    with pytest.raises(InputError, match="not a record"):
        check(draft.folder / "nowhere")
