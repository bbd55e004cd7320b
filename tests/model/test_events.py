"""The types of events make the lines that the check reads, and say what each means."""

from typing import get_args

import msgspec

from overfly.audit import events as audit
from overfly.model.events.data import Stored
from overfly.model.events.failures import Overrun
from overfly.model.events.index import EVENTS, FAILURES, type_of


def test_a_line_has_the_names_of_the_log_and_leaves_out_what_is_unset() -> None:
    piece = {"job": "a", "step": "mask", "attempt": 1, "offset_mb": 0, "size_mb": 250}
    assert Stored("a", "mask", 1, 0, 250).line() == ("stored", piece | {"from": None})
    name, fields = Overrun(["north"], [], 2.5, "timer").line()
    assert name == "failure" and type_of(name, fields) is Overrun
    assert fields == {"kind": "overrun", "about": ["north"], "jobs": [], "lag_s": 2.5, "work": "timer"}


def test_each_event_has_every_field_that_the_check_requires_of_it() -> None:
    read = {kind.__struct_config__.tag: kind for kind in get_args(audit.Event)}
    assert read.keys() - EVENTS.keys() == {"failure", "fault", "disturbance"}
    for name in read.keys() & EVENTS.keys():
        required = {field.encode_name for field in msgspec.structs.fields(read[name]) if field.required}
        always = {
            field.encode_name
            for field in msgspec.structs.fields(EVENTS[name])
            if field.default is not msgspec.UNSET
        }
        assert required - {"t", "node"} <= always, name


def test_every_event_and_kind_of_failure_says_what_it_means() -> None:
    assert not [name for name, kind in (*EVENTS.items(), *FAILURES.items()) if not kind.__doc__]
