"""Open bugs of the scheduler: surviving work that is redone, and slow work that is not.

Each is a scripted scenario. Any change of a request gives a simulator seed another history, so a
seed is no expected failure.
"""

import pytest

from support.known_bug import check_disabled_unit_test, mark_known_bug


@pytest.mark.parametrize("test_name", [
    pytest.param(test_name, marks=mark_known_bug(bug_number)) for bug_number, test_name in [
        (670, "RestartsOfTheCoordinatorDoNotHideTheBlock"),
        (672, "UnderestimatedStreamsOnSlowWorkersStayWithinTheBudget"),
        (672, "MovedRunsLeaveASecondHolderThatBecomesSlow"),
        (672, "SoleRerunGetsNoBackup"),
        (673, "StreamReachesTheFastWorkerWithoutARecentMap")]])
def test_scheduler_scenario(test_name):
    check_disabled_unit_test("scheduler", test_name)
