"""Plans written by hand, as users of ION and HDTN write them, through `overfly route`."""

import json

import pytest
from typer.testing import CliRunner

from overfly.cli.app import app

MARS = """\
## begin ionadmin
1 1 ''
s
@ 2030/05/01-12:00:00
a contact -1 0 1 1 0 1      # a registration
a contact +0 +100 1 2 125000
a contact 2030/05/01-12:10:00 2030/05/01-12:20:00 2 3 250000 0.9
a contact +0 +2000 3 2 125000
a contact +0 +2000 2 1 125000
a range +0 +9000 1 2 300
a range +0 +9000 2 3 2
a range +0 +9000 3 2 7
m production 1000000
## end ionadmin
## begin ltpadmin
a span 2 32 32 1400 10000 1 'udplso localhost:1113'
## end ltpadmin
"""


@pytest.fixture
def route(tmp_path):
    def ask(text, *arguments, encoding="utf-8"):
        (tmp_path / "plan").write_text(text, encoding)
        command = ["route", str(tmp_path / "plan"), *map(str, arguments), "--json"]
        result = CliRunner().invoke(app, command, catch_exceptions=False)
        return {"exit": result.exit_code, "stderr": result.stderr, **json.loads(result.stdout)}

    return ask


def test_a_bundle_takes_its_time_on_the_air_and_the_light_time(route):
    answer = route(MARS, 1, 3, "--size-mb", 10)
    assert [(hop["leaves_s"], hop["arrives_s"]) for hop in answer["hops"]] == [(0, 380), (600, 642)]
    assert answer["arrival"] == "2030-05-01T12:10:42+00:00"


def test_a_range_holds_both_ways_unless_the_way_back_has_its_own(route):
    assert [hop["arrives_s"] for hop in route(MARS, 3, 1)["hops"]] == [7, 307]
    one_way = route("a contact +0 +9 1 2 1\na range +0 +9 2 1 5", 1, 2)
    assert one_way["arrival_s"] == 0
    assert "no range" in one_way["stderr"]


def test_no_route_says_why(route):
    assert route(MARS, 1, 3, "--size-mb", 13)["reason"].endswith("a smaller bundle has one")
    assert route(MARS, 1, 3, "--at", "2030/05/01-12:01:40")["exit"] == 4


def test_later_commands_revise_the_plan(route):
    plan = "a contact +0 +50 1 2 1\n@ +100\na contact +0 +50 1 2 1\nc contact +0 1 2 500000\n"
    assert route(plan, 1, 2, "--size-mb", 1)["arrival_s"] == 102
    assert route(plan + "d contact +0 1 2", 1, 2, "--size-mb", 1)["exit"] == 4


def test_relative_times_among_dates_need_an_epoch(route):
    plan = "a contact +0 +50 1 2 1\na contact 2030/01/01-00:01:00 +99 2 3 1"
    assert "line 2: a date follows relative times" in route(plan, 1, 3)["reason"]
    assert route(plan, 1, 3, "--epoch", "2030-01-01")["arrival_s"] == 60


def test_hdtn_with_quoted_numbers_old_rates_and_unix_times(route):
    start_s = 1893456000
    span = {"startTime": start_s, "endTime": start_s + 100}
    contacts = [
        {"contact": 0, "source": "102", "dest": 10, **span, "rateBitsPerSec": "8000000", "owlt": 1},
        {"contact": 1, "source": 10, "dest": 2, "finalDestination": 2, **span, "rate": 4},
        {"contact": 2, "source": 2, "dest": 7, **span, "rateBitsPerSec": 0},
    ]
    answer = route(json.dumps({"contacts": contacts}), 102, 7, "--size-mb", 5)
    assert [hop["arrives_s"] for hop in answer["hops"]] == [6, 16, 16]
    assert answer["arrival"] == "2030-01-01T00:00:16+00:00"


def test_an_hdtn_contact_of_no_length_carries_nothing(route):
    spans = (10, 10), (20, 5), (30, 90)
    contacts = [{"source": 1, "dest": 2, "startTime": start, "endTime": end} for start, end in spans]
    answer = route(json.dumps({"contacts": contacts}), 1, 2, "--at", 0)
    assert answer["arrival_s"] == 30 and "2 contact(s) do not end after they start" in answer["stderr"]


def test_a_node_with_an_allocator_is_the_same_in_both_spellings(route):
    plan = f"a contact +10 +600 977.5 977.6 1\na range +10 +600 {977 * 2**32 + 5} 977.6 2\n"
    assert (
        route(plan, "977.5", "977.6")["arrival_s"] == route(plan, 977 * 2**32 + 5, "977.6")["arrival_s"] == 12
    )


@pytest.mark.parametrize("mark", [",", ";", "\t"])
@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_a_plan_that_a_spreadsheet_has_saved(route, mark, encoding):
    plan = "My plan,,,,\r\n,,,,\r\nA,B,Start_s,End_s,Mbps\r\nx,y,10,99,8\r\n,,,,\r\n".replace(",", mark)
    assert route(plan, "x", "y", "--size-mb", 2, encoding=encoding)["arrival_s"] == 12


def test_a_csv_row_goes_both_ways_unless_told_otherwise(route):
    plan = "# mine\na, b, start_s, end_s, mbps, back_mbps, light_s\nx,y,10,99,8,,1\ny,z,0,99,8,0\n"
    assert route(plan, "y", "x", "--size-mb", 2)["arrival_s"] == 13
    assert route(plan, "y", "x", "z", "--size-mb", 2)["destination"] == "z"
    assert route(plan, "z", "y")["exit"] == 4


@pytest.mark.parametrize(
    ("text", "said"),
    [
        ("# one\na contact +0 +9 1 2", "line 2: this command has the form"),
        ("a contcat +0 +9 1 2 1", "line 1: `a contcat` is no command"),
        ("a contact 5 +9 1 2 1", "line 1: '5' is not a time"),
        ("a contact +9 +5 1 2 1", "line 1: a contact must start before"),
        ("a contact +0 +5 earth 2 1", "line 1: nodes must be whole numbers"),
        (
            '{"contacts": [\n{"source": 1, "dest": 2, "startTime": 0}]}',
            "line 2: Object missing required field",
        ),
        ('{"contacts": [\n\n{,}]}', "line 3: not JSON"),
        ("[]", "an HDTN plan is"),
        ("a,b,start_s,end_s,mbps\n1,2,0,soon,1", "line 2: `end_s` must be a number"),
        ("a,b,start_s,end_s,mbps\n1,2,0,nan,1", "line 2: a contact must start before"),
        ("a,b,start_s,end_s,mbps\n1,2,0,1,200,8", "line 2: has more cells than the header"),
        ("from,to\n", "line 1: the header must name"),
        ("", "has no contacts"),
        ("a contact +0 +5 1 3 1", "has no node '2'"),
    ],
)
def test_a_mistake_is_named_with_its_file_and_line(route, text, said):
    answer = route(text, 1, 2)
    assert answer["exit"] == 2
    assert "plan" in answer["reason"]
    assert said in answer["reason"]
