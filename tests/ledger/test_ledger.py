"""Runs the first seeds. `python3 -m ledger.run` runs others, and shrinks failures."""

import dataclasses

import pytest

from ledger.generation import Step, run_history, run_seed
from ledger.settings import CHOICES, Settings
from support.known_bug import expect_bug, mark_known_bug

SIMPLEST_SETTINGS = Settings(*(values[0] for values in CHOICES.values()))


@pytest.mark.parametrize("seed", range(100))
def test_history_agrees_with_the_ledger(request, seed):
    outcome = run_seed(seed, lambda: request.getfixturevalue("minio_server"))
    assert not outcome.rule, "\n".join([outcome.kind, *outcome.transcript])


@pytest.mark.parametrize("operations", [
    pytest.param(["correct_file", "resolve_files", "read_feed", "rebuild_night", "correct_file",
                  "resolve_files"], id="corrected_before_the_tag"),
    pytest.param(["read_feed", "rebuild_night", "correct_file", "resolve_files", "compact_dataset",
                  "vacuum_dataset"], id="vacuumed")])
def test_feed_survives_a_rebuild_and_a_correction(operations):
    steps = [Step(name, 100 * number, 0, 0, 0)
             for number, name in enumerate([*operations, "read_feed"], 1)]
    outcome = run_history(SIMPLEST_SETTINGS, None, lambda _: steps)
    assert (outcome.rule, outcome.steps) == ("", steps), "\n".join(outcome.transcript)


@mark_known_bug(911)
def test_advice_resolves_two_corrections_of_which_one_has_a_copy():
    steps = [Step(name, 100 * number, delivery_key, 0, 0) for number, (name, delivery_key)
             in enumerate([("resend_file", 0), ("sync_dataset", 0), ("correct_file", 0),
                           ("correct_file", 1), ("settle_dataset", 0)], 1)]
    settings = dataclasses.replace(SIMPLEST_SETTINGS, corrections="rebuild")
    outcome = run_history(settings, None, lambda _: steps)
    assert outcome.steps == steps and outcome.rule in ("", "advice"), outcome.transcript
    with expect_bug():
        assert not outcome.rule, "\n".join(outcome.transcript)
