"""Replicas that are sent only the differences hold what they would if every reset had cleared them."""

from collections.abc import Iterable
from typing import Any

from hypothesis import given
from hypothesis import strategies as st

from overfly.model.jobs.plan import Reservations
from overfly.runtime.node.planner_messages import Apply, Follow, Foresee, Reset, Update
from overfly.runtime.node.replica_contents import ReplicaContents


class Worker:
    def __init__(self, updates: Iterable[Update] = ()) -> None:
        self.held: dict[str, tuple[bytes, Any]] = {}
        self.versions: Any = ()
        self.forecast: Any = None
        self.take(updates)

    def take(self, updates: Iterable[Update]) -> None:
        """Each reservation remembers the versions by which its resources were numbered."""
        for update in updates:
            if isinstance(update, Reset):
                self.held, self.versions, self.forecast = {}, (), None
            elif isinstance(update, Follow):
                self.versions = tuple(update.versions)
            elif isinstance(update, Foresee):
                self.forecast = update.forecast
            else:
                self.held |= {new.owner: (new.packed, self.versions) for new in update.change}
                self.held = {owner: held for owner, held in self.held.items() if held[0]}


changes = st.builds(Reservations, st.sampled_from("abcd"), st.sampled_from([b"", b"x", b"y"]))
said = st.builds(Apply, st.lists(changes, max_size=3)) | st.builds(Foresee, st.sampled_from([None, "wet"]))
terms = st.tuples(st.sampled_from([(), ("v1",), ("v2",)]), st.lists(said, max_size=5), st.booleans())


@given(st.lists(terms, max_size=5))
def test_before_each_plan_every_replica_holds_just_what_its_present_user_has_said(terms: list[Any]) -> None:
    contents, worker, lenders, lent = ReplicaContents(), Worker(), ReplicaContents(), Worker()

    def send(updates: list[Update]) -> None:
        worker.take(updates)
        for update in updates:
            lent.take(lenders.take(update))

    for versions, words, plans in terms:
        updates = [Reset(), *[Follow(versions)] * bool(versions), *words]
        for update in updates:
            send(contents.take(update))
        if plans:
            send(contents.settle())
            lent.take(lenders.settle())
            assert vars(Worker(updates)) == vars(worker) == vars(lent) == vars(Worker(contents.whole()))


def test_a_new_leader_sends_only_what_has_changed() -> None:
    contents = ReplicaContents()
    contents.take(Apply([Reservations(job, b"x") for job in "abc"]))
    stated = (Reset(), Apply([Reservations("a", b"x"), Reservations("b", b"y"), Reservations("d", b"x")]))
    assert [*(sent for update in stated for sent in contents.take(update)), *contents.settle()] == [
        Apply([Reservations("b", b"y"), Reservations("d", b"x")]),
        Apply([Reservations("c")]),
    ]
