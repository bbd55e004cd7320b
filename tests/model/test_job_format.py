import difflib
import json
import math
import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from overfly.model.errors import InputError
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.inputs.fields import suggestion
from overfly.model.jobs.job_format import (
    MAX_STEPS,
    duration_s,
    fingerprint,
    job_to_json,
    key_of,
    output_sizes_mb,
    parse_job,
    product_file,
)
from tests.fleets import EXAMPLES

FLEET = load_fleet(EXAMPLES / "kestrel.toml")
WINDOW = ["2027-01-04T09:00:00+01:00", "2027-01-04T12:00:00Z"]


def diamond(**changes):
    """Keywords that name a step change that step; the others change the job."""
    steps = [
        {"id": "cap", "op": "capture", "lat": 51.95, "lon": 4.14, "size_mb": 3000},
        {"id": "left", "op": "cloud_mask", "inputs": ["cap"]},
        {"id": "right", "op": "orthorectify", "inputs": ["cap"]},
        {"id": "join", "op": "change", "inputs": ["left", "right"]},
        {"id": "out", "op": "downlink", "inputs": ["join"]},
    ]
    return {"key": "port", "steps": [step | changes.pop(step["id"], {}) for step in steps]} | changes


def chain(length):
    steps = [{"id": "0", "op": "capture", "lat": 0, "lon": 0, "size_mb": 1}]
    steps += [{"id": str(i), "op": "mosaic", "inputs": [str(i - 1)]} for i in range(1, length)]
    steps[-1]["op"] = "downlink"
    return {"key": "chain", "steps": steps}


def test_steps_come_after_their_inputs_however_they_are_listed():
    job = parse_job(diamond(), FLEET)
    assert [step.id for step in job.steps] == ["cap", "left", "right", "join", "out"]
    for seed in range(10):
        raw = diamond()
        random.Random(seed).shuffle(raw["steps"])
        assert parse_job(raw, FLEET) == job


def test_a_job_survives_its_json_form():
    raw = diamond(priority="urgent", deadline_s=43200, not_before_s=60, cap={"min_sun_elevation_deg": 0})
    job = parse_job(raw, FLEET)
    assert (job.priority, job.deadline_s, job.not_before_s) == ("urgent", 43200, 60)
    assert job.step["cap"].min_sun_elevation_deg == 0
    assert parse_job(json.loads(json.dumps(job_to_json(job))), FLEET) == job


def test_a_captures_terms_survive_its_json_form():
    terms = {"window": WINDOW, "max_off_nadir_deg": 20, "max_cloud_percent": 0}
    raw = diamond(start="when_possible", if_cloudy="deliver_best", cap=terms, right={"inputs": ["left"]})
    job = parse_job(raw, FLEET)
    assert job.step["cap"].window_s(FLEET.epoch) == (8 * 3600, 12 * 3600)
    assert (job.start, job.if_cloudy, job.step["cap"].max_cloud_percent) == (
        "when_possible",
        "deliver_best",
        0,
    )
    assert parse_job(json.loads(json.dumps(job_to_json(job))), FLEET) == job


def test_the_fingerprint_follows_meaning_and_not_spelling():
    def of(**changes):
        return fingerprint(parse_job(diamond(**changes), FLEET))

    assert of() == of(deadline_s=10800, priority="routine", cap={"size_mb": 3000.0, "inputs": []})
    others = [of(deadline_s=9000), of(cap={"lat": 51.96}), of(join={"inputs": ["right", "left"]})]
    assert len({of(), *others}) == 4


def test_sizes_and_durations_follow_the_fleet_file():
    job = parse_job(diamond(), FLEET)
    sizes_mb = output_sizes_mb(job, FLEET)
    assert sizes_mb == pytest.approx({"cap": 3000, "left": 1800, "right": 1500, "join": 165})
    assert [duration_s(step, sizes_mb, FLEET) for step in job.steps] == pytest.approx([15, 75, 150, 110, 0])


def test_the_longest_chain_and_the_example_are_valid():
    assert len(parse_job(chain(MAX_STEPS), FLEET).steps) == MAX_STEPS
    assert parse_job(json.loads((EXAMPLES / "job.json").read_text()), FLEET).product == "ortho"


@pytest.mark.parametrize("key", ["a/b", "Zürich harbour", "..", "港?#%", "k" * 256])
def test_any_reasonable_text_is_a_key(key):
    assert parse_job(diamond(key=key), FLEET).key == key_of({"key": key}) == key


@pytest.mark.parametrize(
    ("raw", "complaint"),
    [
        ([], "must be a JSON object"),
        (diamond(key=None), "`key` is missing"),
        (diamond(key=""), "`key` must be"),
        (diamond(key=17), "`key` must be"),
        (diamond(key="a\nb"), "`key` must be"),
        (diamond(key="\ud800"), "`key` must be"),
        (diamond(key="k" * 257), "`key` must be"),
        (diamond(deadline=5), "did you mean 'deadline_s'"),
        (diamond(deadline_s=0), "`deadline_s` must be a number above 0"),
        (diamond(deadline_s=math.inf), "`deadline_s` must be"),
        (diamond(deadline_s=10**5000), "a huge number"),
        (diamond(not_before_s=-1), "`not_before_s` must be"),
        (diamond(priority="urgnet"), "did you mean 'urgent'"),
        (diamond(steps=[]), "`steps` must be a list"),
        (diamond(steps=["cap"]), r"steps\[0\]: must be a JSON object"),
        (chain(MAX_STEPS + 1), f"the most is {MAX_STEPS}"),
        (diamond(cap={"lat": 90.1}), "step 'cap': `lat` must be a number from -90 to 90"),
        (diamond(cap={"lat": math.nan}), "`lat` must be"),
        (diamond(cap={"lat": True}), "not true"),
        (diamond(cap={"lat": "51"}), "`lat` must be"),
        (diamond(cap={"lon": -181}), "`lon` must be"),
        (diamond(cap={"lon": None}), "`lon` is missing"),
        (diamond(cap={"size_mb": -3}), "`size_mb` must be"),
        (diamond(cap={"min_sun_elevation_deg": 91}), "`min_sun_elevation_deg` must be"),
        (diamond(cap={"max_off_nadir_deg": 0}), "`max_off_nadir_deg` must be"),
        (diamond(cap={"window": "2027-01-04T09:00:00Z"}), "`window` must be two times"),
        (diamond(cap={"window": ["2027-01-04T09:00:00", WINDOW[1]]}), "`window` must be two times"),
        (diamond(cap={"window": ["0001-01-01T00:00:00+02:00", WINDOW[1]]}), "`window` must be two times"),
        (diamond(cap={"window": WINDOW[::-1]}), "must end after it begins"),
        (diamond(cap={"max_cloud_percent": 101}), "`max_cloud_percent` must be"),
        (diamond(cap={"max_cloud_percent": 20}), "no other step may read the capture"),
        (diamond(start="tomorrow"), "`start` 'tomorrow' is unknown"),
        (diamond(cap={"inputs": ["left"]}), "a capture takes no `inputs`"),
        (diamond(left={"op": "cloudmask"}), "did you mean 'cloud_mask'"),
        (diamond(left={"lat": 3}), "no field 'lat'"),
        (diamond(left={"id": "right"}), "'right' is repeated"),
        (diamond(left={"inputs": []}), "one or more step ids"),
        (diamond(left={"inputs": "cap"}), "one or more step ids"),
        (diamond(left={"inputs": [["cap"]]}), "step ids in quotes"),
        (diamond(left={"inputs": ["cpa"]}), "'cpa', which is no step"),
        (diamond(left={"inputs": ["cap", "cap"]}), "repeats 'cap'"),
        (diamond(left={"inputs": ["left"]}), "cycle"),
        (diamond(left={"inputs": ["join"]}), "cycle"),
        (diamond(left={"inputs": ["out"]}), "cycle"),
        (diamond(join={"inputs": ["left"]}), "step 'right': does not lead to the downlink"),
        (diamond(out={"op": "mosaic"}), "0 downlinks"),
        (diamond(left={"op": "downlink"}), "2 downlinks"),
        (diamond(out={"inputs": ["left", "join"]}), "must name one step"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_an_invalid_job_is_told_what_is_wrong(raw, complaint):
    with pytest.raises(InputError, match=complaint):
        parse_job(raw, FLEET)


JSON = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | st.text(),
    lambda inner: st.lists(inner) | st.dictionaries(st.text(), inner),
    max_leaves=5,
)
STEP_FIELDS = st.sampled_from(["id", "op", "inputs", "lat", "size_mb", "min_sun_elevation_deg"])


@settings(deadline=None, max_examples=300)
@given(
    JSON
    | st.builds(lambda f, v: diamond(**{f: v}), st.sampled_from(["key", "steps", "priority"]), JSON)
    | st.builds(lambda s, f, v: diamond(**{s: {f: v}}), st.sampled_from(["cap", "join"]), STEP_FIELDS, JSON)
)
def test_garbage_gives_a_whole_job_or_a_short_complaint(raw):
    try:
        job = parse_job(raw, FLEET)
    except InputError as error:
        assert len(str(error).encode()) < 3000
    else:
        assert parse_job(job_to_json(job), FLEET) == job


def test_a_product_file_stays_in_its_folder():
    names = {product_file(key) for key in ("..", "../x", "/etc/x", "港" * 255 + "a", "港" * 255 + "b")}
    assert len(names) == 5
    assert all("/" not in name and len(name.encode()) <= 255 for name in names)


@pytest.mark.parametrize("length", [30, 200])
def test_a_suggestion_compares_only_a_few_short_names(monkeypatch: pytest.MonkeyPatch, length: int) -> None:
    compared: list[str] = []
    monkeypatch.setattr(difflib.SequenceMatcher, "ratio", lambda self: compared.append(self.a) or 0.0)
    suggestion("a" * length, [f"{'aab' * (length // 3)}{number}" for number in range(500)])
    assert sum(map(len, compared)) < 1000


def test_asking_for_previews_is_written_out_and_leaves_the_fingerprint_as_it_was() -> None:
    plain, asking = (parse_job(diamond(**terms), FLEET) for terms in ({}, {"preview": True}))
    assert asking.preview and parse_job(job_to_json(asking), FLEET) == asking
    assert "preview" not in job_to_json(plain) and fingerprint(asking) == fingerprint(plain)
    with pytest.raises(InputError, match="`preview`"):
        parse_job(diamond(preview="yes"), FLEET)
