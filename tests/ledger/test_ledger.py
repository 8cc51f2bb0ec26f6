"""Runs the first seeds. `python3 -m ledger.run` runs others, and shrinks failures."""

import pytest

from ledger.generation import run_seed


@pytest.mark.parametrize("seed", range(100))
def test_history_agrees_with_the_ledger(request, seed):
    outcome = run_seed(seed, lambda: request.getfixturevalue("minio_server"))
    assert not outcome.rule, "\n".join([outcome.kind, *outcome.transcript])
