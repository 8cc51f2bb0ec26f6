"""Open bugs of the scheduler: surviving work that is redone, and slow work that is not.

A change of the scheduler can give a seed another run. If one then passes although its cause
remains, replace it with a seed that still shows the cause.
"""

import subprocess

import pytest

from support.cluster import BINARY
from support.known_bug import check_disabled_unit_test, expect_bug, mark_known_bug

RERUN_LIMIT = "I6: more than 1% of the maps reran"
BUDGET = "I6: re-executed work exceeds lost work"
TIME_LIMIT = "I8: a job finished late"


@pytest.mark.parametrize(("seed", "violation"), [
    pytest.param(seed, violation, id=f"{seed}-{cause}", marks=mark_known_bug(bug_number))
    for seed, violation, bug_number, cause in [
        (401005, RERUN_LIMIT, 672, "saturation_delays_one_heartbeat_first"),
        (21016860, RERUN_LIMIT, 672, "sole_rerun_gets_a_backup_in_a_general_slowdown"),
        (92011190, BUDGET, 672, "write_backlog_hastens_a_verdict"),
        (92027966, BUDGET, 672, "verdict_among_mostly_slow_disks"),
        (24001803, RERUN_LIMIT, 672, "reruns_get_backups_in_a_general_slowdown"),
        (24017005, BUDGET, 672, "verdict_after_4700_ms_of_slowness"),
        (24017183, BUDGET, 672, "verdict_after_a_stall_of_4100_ms"),
        (91009665, TIME_LIMIT, 673, "trial_goes_to_another_slow_processor"),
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
def test_stall_of_4600_ms_gives_no_slow_verdict():
    result = subprocess.run([BINARY.parent / "tests/simulation/simulator", "--seed", "31005214",
                             "--trace"], capture_output=True, text=True)
    assert result.returncode == 0 and "8628 stall_worker_disks" in result.stdout, result
    with expect_bug():
        assert "holder_is_slow" not in result.stdout


@mark_known_bug(691)
def test_optional_work_on_streams_stays_within_the_budget():
    result = subprocess.run([BINARY.parent / "tests/simulation/simulator", "--streams", "--seed",
                             "63001205"], capture_output=True, text=True)
    assert result.returncode == 0 or f"FAILED seed=63001205: {BUDGET}" in result.stdout, result
    with expect_bug():
        assert result.returncode == 0, result.stdout


@mark_known_bug(672)
def test_backups_of_underestimated_streams_stay_within_the_budget():
    check_disabled_unit_test("scheduler", "UnderestimatedStreamsOnSlowWorkersStayWithinTheBudget")
