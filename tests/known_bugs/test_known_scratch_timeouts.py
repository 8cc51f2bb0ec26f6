"""An open bug: a job does not wait for the inventory of scratch that times out."""

from support.known_bug import expect_bug, mark_known_bug
from support.scratch_timeouts import continue_job_during_timeouts


@mark_known_bug(181)
def test_timeouts_during_an_inventory_start_no_map(cluster):
    status = continue_job_during_timeouts(cluster)
    with expect_bug():
        assert status["maps"]["reruns"] == 0
