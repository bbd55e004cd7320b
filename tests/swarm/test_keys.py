"""The swarm plays the system that users run, which signs its commands and telemetry."""

from pathlib import Path

import pytest

from overfly.dtn.signatures import Signature, Signer
from tests.swarm.seeds import play


def test_every_bundle_that_a_node_of_a_seed_takes_is_signed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    signatures, accepts = list[Signature | None](), Signer.accepts

    def overhear(signer: Signer, message: object, signature: Signature | None) -> bool:
        signatures.append(signature)
        return accepts(signer, message, signature)

    monkeypatch.setattr(Signer, "accepts", overhear)
    assert play(3, tmp_path).problems == []
    assert signatures and all(signatures)
