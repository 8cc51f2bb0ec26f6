"""Runs the first seeds. `python3 -m ledger.run` runs others, and shrinks failures."""

import pytest

from ledger.generation import Step, run_history, run_seed
from ledger.history import FEED_AFTER_REBUILD_BUG
from ledger.settings import CHOICES, Settings
from support.known_bug import expect_bug, mark_known_bug


@pytest.mark.parametrize("seed", range(100))
def test_history_agrees_with_the_ledger(request, seed):
    outcome = run_seed(seed, lambda: request.getfixturevalue("minio_server"))
    assert not outcome.rule, "\n".join([outcome.kind, *outcome.transcript])


@mark_known_bug(FEED_AFTER_REBUILD_BUG)
@pytest.mark.parametrize("operations", [
    pytest.param(["correct_file", "resolve_files", "read_feed", "rebuild_night", "correct_file",
                  "resolve_files"], id="corrected_before_the_tag"),
    pytest.param(["read_feed", "rebuild_night", "correct_file", "resolve_files", "compact_dataset",
                  "vacuum_dataset"], id="vacuumed")])
def test_feed_survives_a_rebuild_and_a_correction(operations):
    def list_steps(history):
        history.tolerated_bugs.clear()
        return [Step(name, 100 * number, 0, 0, 0)
                for number, name in enumerate([*operations, "read_feed"], 1)]

    outcome = run_history(Settings(*(values[0] for values in CHOICES.values())), None, list_steps)
    assert len(outcome.steps) == len(operations) + 1, outcome.transcript
    assert not outcome.rule or "--since" in outcome.transcript[-1], outcome.transcript
    with expect_bug():
        assert not outcome.rule, outcome.transcript[-1]
