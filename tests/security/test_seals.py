"""A relay can neither change what one satellite tells another, nor tell it in another's name."""

from pathlib import Path

import pytest

from overfly.security.seals import CertifiedSeals
from tests.dtn.samples import A, B, C
from tests.security.test_trust import issued


def test_a_seal_shows_who_made_it(tmp_path: Path) -> None:
    ours, theirs = issued(tmp_path / "ours"), issued(tmp_path / "theirs")
    reader, sealed = CertifiedSeals(ours, B), CertifiedSeals(ours, A).seal(b"word")
    assert reader.open(A, sealed) == b"word"
    assert reader.open(C, sealed) is None
    assert reader.open(A, CertifiedSeals(theirs, A).seal(b"word")) is None


@pytest.mark.filterwarnings("ignore:Parsed a serial number")
def test_no_changed_bit_changes_what_a_seal_says(tmp_path: Path) -> None:
    folder = issued(tmp_path)
    reader, sealed = CertifiedSeals(folder, B), CertifiedSeals(folder, A).seal(b"word")
    for at, byte in enumerate(sealed):
        for bit in range(8):
            assert reader.open(A, sealed[:at] + bytes([byte ^ 1 << bit]) + sealed[at + 1 :]) in (
                None,
                b"word",
            )
        assert reader.open(A, sealed[:at]) is None
