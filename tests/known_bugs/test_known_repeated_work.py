"""Open bugs of the scheduler: surviving work that is redone, and slow work that is not.

A change of the scheduler can give a seed another run. If one then passes although its cause
remains, replace it with a seed that still shows the cause.
"""

import subprocess

import pytest

from support.cluster import BINARY
from support.known_bug import check_disabled_unit_test, expect_bug, mark_known_bug

TIME_LIMIT = "I8: a job finished late"


@pytest.mark.parametrize(("seed", "violation"), [
    pytest.param(seed, violation, id=f"{seed}-{cause}", marks=mark_known_bug(bug_number))
    for seed, violation, bug_number, cause in [
        (17006330, TIME_LIMIT, 673, "trial_goes_to_another_slow_disk")]])
def test_seed_stays_within_its_limits(seed, violation):
    result = subprocess.run([BINARY.parent / "tests/simulation/simulator", "--seed", str(seed)],
                            capture_output=True, text=True)
    # A wrong output, or a job that never ends, would be named first.
    assert result.returncode == 0 or f"FAILED seed={seed}: {violation}" in result.stdout, result
    with expect_bug():
        assert result.returncode == 0, result.stdout


@mark_known_bug(672)
def test_write_backlog_on_equally_slow_disks_degrades_no_holder():
    result = subprocess.run([BINARY.parent / "tests/simulation/simulator", "--seed", "91020165"],
                            capture_output=True, text=True)
    assert result.returncode == 0 and "slow_disks=2" in result.stdout, result
    with expect_bug():
        assert "holder_degraded" not in result.stdout, result.stdout


@mark_known_bug(672)
def test_slow_disks_rerun_few_maps_of_streams():
    result = subprocess.run([BINARY.parent / "tests/simulation/simulator", "--streams", "--seed",
                             "63102887"], capture_output=True, text=True)
    assert result.returncode == 0 or "I6: more than 1% of the maps reran" in result.stdout, result
    with expect_bug():
        assert result.returncode == 0, result.stdout


@mark_known_bug(672)
def test_backups_of_underestimated_streams_stay_within_the_budget():
    check_disabled_unit_test("scheduler", "UnderestimatedStreamsOnSlowWorkersStayWithinTheBudget")
