"""Open bugs of the scheduler: surviving work that is redone, and slow work that is not."""

import subprocess

import pytest

from support.cluster import BINARY
from support.known_bug import expect_bug, mark_known_bug


@pytest.mark.parametrize("name", [
    pytest.param("BriefStopOfTheJobDoesNotHastenASlowVerdict", marks=mark_known_bug(118)),
    pytest.param("OneSmallBackupAndATakeoverLeaveBudgetForATrial", marks=mark_known_bug(119))])
def test_disabled_unit_test_passes(name):
    result = subprocess.run(
        [BINARY.parent / "src/scheduler/scheduler_test", "--gtest_also_run_disabled_tests",
         f"--gtest_filter=DISABLED_KnownBugTest.{name}"], capture_output=True, text=True)
    assert "1 test from 1 test suite ran" in result.stdout
    assert result.stdout.count(": Failure") == result.stdout.count("known bug"), result.stdout
    with expect_bug():
        assert result.returncode == 0, result.stdout
