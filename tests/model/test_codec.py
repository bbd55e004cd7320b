"""Two releases exchange and rewrite each other's data. The later one's types are written out here."""

import math
from typing import Annotated, Any

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import Meta
from msgspec.structs import replace

from overfly.model import codec
from overfly.model.codec import Extensible, Message, Stamp, UnknownKind
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.jobs.plan import Output


class Spot(Extensible, frozen=True, array_like=True, order=True):
    name: str


class Trip(Extensible, frozen=True, omit_defaults=True):
    start: Spot
    stops: tuple[Spot, ...] = ()
    seen: frozenset[Spot] = frozenset()
    by_day: dict[str, list[tuple[int, Spot | None]]] = {}
    hours: Annotated[float, Meta(ge=0)] = 0.0


class Go(Message, frozen=True):
    trip: Trip


class Stay(Message, frozen=True):
    pass


class LaterSpot(Extensible, frozen=True, array_like=True):
    name: str
    height_m: float = 0.0


class LaterTrip(Extensible, frozen=True, omit_defaults=True):
    start: LaterSpot
    stops: tuple[LaterSpot, ...] = ()
    seen: frozenset[LaterSpot] = frozenset()
    by_day: dict[str, list[tuple[int, LaterSpot | None]]] = {}
    hours: float = 0.0
    tickets: dict[str, bytes] = {}


class LaterGo(Message, frozen=True, tag="Go"):
    trip: LaterTrip
    end: LaterSpot | None = None


class Return(Message, frozen=True):
    after_s: float


PEAK, PASS = LaterSpot("peak", 900), LaterSpot("pass", math.inf)
LATER = LaterGo(
    LaterTrip(PEAK, (PASS,), frozenset({PEAK}), {"1": [(2, PASS), (3, None)]}, 4, {"a": b"\0"}), PASS
)


def test_what_is_written_states_its_format_and_its_era() -> None:
    assert codec.stamp_of(codec.encode(Output("a", "cap", 1, era=7))) == Stamp(codec.FORMAT, 7)
    assert codec.stamp_of(codec.encode(LATER)) == Stamp(codec.FORMAT, None)


def test_an_earlier_release_rewrites_a_later_one_s_data_without_loss() -> None:
    go = codec.decode(codec.encode(LATER), Go | Stay)
    trip = replace(go.trip, hours=5.0, start=replace(go.trip.start, name="top"))
    rewritten = codec.decode(codec.encode(replace(go, trip=trip)), LaterGo)
    assert rewritten == replace(LATER, trip=replace(LATER.trip, hours=5.0, start=LaterSpot("top", 900)))


def test_a_decoder_for_one_type_keeps_unknown_fields_and_tells_of_unknown_kinds() -> None:
    for encode, make in ((codec.encode, codec.decoder), (codec.encode_bare, codec.bare_decoder)):
        decode = make(Go | Stay)
        assert decode(encode(Go(Trip(Spot("peak"))))) == Go(Trip(Spot("peak")))
        assert make(LaterGo)(encode(decode(encode(LATER)))) == LATER
        with pytest.raises(UnknownKind):
            decode(encode(Return(3.0)))


def test_a_later_release_reads_an_earlier_one_s_data_with_its_defaults() -> None:
    go = codec.decode(codec.encode(Go(Trip(Spot("peak")))), LaterGo | Return)
    assert go == LaterGo(LaterTrip(LaterSpot("peak", 0)))


def test_unknown_fields_do_not_change_what_a_value_is_to_the_release_that_lacks_them() -> None:
    spot = codec.decode(codec.encode(PEAK), Spot)
    assert spot == Spot("peak") == spot and spot != Spot("pass") and Spot("pass") < spot < Spot("z")
    assert {Spot("peak"): 1}[spot] == 1
    assert isinstance(spot, Spot) and codec.known_fields(spot) == {"name": "peak"}


def test_unknown_fields_survive_other_encodings() -> None:
    relayed = codec.to_builtins(codec.from_builtins(codec.to_builtins(LATER), Go))
    assert codec.from_builtins(relayed, LaterGo) == LATER
    trip = LaterTrip(PEAK, tickets={"a": b"\0"})
    assert msgspec.json.encode(codec.decode_json(msgspec.json.encode(trip), Trip)) == msgspec.json.encode(
        trip
    )


@pytest.mark.parametrize("known", [Go, Go | Stay])
def test_a_message_of_an_unknown_kind_is_told_from_a_malformed_one(known: object) -> None:
    with pytest.raises(UnknownKind) as caught:
        codec.decode(codec.encode(Return(3.0)), known)
    assert (caught.value.tag, caught.value.values) == ("Return", [3.0])


@pytest.mark.parametrize(
    "body",
    [
        [],
        ["Go"],
        [["Go"], {}],
        ["Go", {"start": [], "new": 1}],
        ["Go", {"start": [1, "new"]}],
        ["Go", {"start": ["a", "new"], "hours": -1}],
        ["Go", {"start": ["a"], 7: "a name that is no text"}],
        ["Go", {"start": ["a"], "by_day": {"1": [[2]]}}],
        ["Go", {"start": ["a", *range(1000)]}],
        ["Go", {"start": ["a", msgspec.msgpack.Ext(1, b"")]}],
    ],
)
def test_unknown_fields_excuse_no_malformed_data(body: object) -> None:
    with pytest.raises(msgspec.ValidationError) as caught:
        codec.decode(codec.encode(body), Go | Stay)
    assert not isinstance(caught.value, UnknownKind)


@pytest.mark.parametrize("written", [3, 4, 5])
def test_a_later_release_reads_every_format_that_has_a_stamp(
    monkeypatch: pytest.MonkeyPatch, written: int
) -> None:
    class Place(Spot, frozen=True):
        """No decoder has been made for it yet."""

    monkeypatch.setattr(codec, "FORMAT", 4)
    assert codec.decode(codec.encode_bare((written, None, ["peak"])), Place) == Place("peak")


def test_data_without_a_stamp_is_refused() -> None:
    with pytest.raises(msgspec.ValidationError):
        codec.decode(codec.encode_bare(Spot("peak")), Spot)


NAMES = st.sampled_from(["Go", "Stay", "start", "stops", "seen", "by_day", "hours", "_unknown_0", ""])
VALUES = st.recursive(
    st.none() | st.integers(-5, 5) | st.binary(max_size=2) | NAMES,
    lambda inner: st.lists(inner, max_size=4) | st.dictionaries(NAMES, inner, max_size=4),
)


@settings(max_examples=500, deadline=None)
@given(st.lists(VALUES, max_size=2), st.dictionaries(NAMES, VALUES, max_size=3))
def test_any_data_is_either_refused_or_written_again_with_all_that_is_unknown(
    more: list[Any], fields: dict[str, Any]
) -> None:
    body = {"start": ["peak", *more]} | fields
    try:
        trip = codec.decode(codec.encode(body), Trip)
    except UNDECODABLE:
        return
    again = codec.decode(codec.encode(trip), Any)
    assert again["start"] == body["start"]
    assert all(again[name] == body[name] for name in body.keys() - set(Trip.__struct_fields__))
