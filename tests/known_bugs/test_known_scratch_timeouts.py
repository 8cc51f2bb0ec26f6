"""An open bug: scratch that times out on all workers."""

from support.gated_job import GatedJob
from support.known_bug import expect_bug, mark_known_bug


@mark_known_bug(181)
def test_job_waits_while_writes_to_its_only_scratch_time_out(cluster):
    gated = GatedJob(cluster)
    rules = ",".join(f"scratch.write=etimedout@{count}" for count in range(1, 7))
    [worker] = gated.add_workers(1, faults=rules)
    gated.submit()
    gated.gate.open()
    status = cluster.wait_for_job(gated.job_id, expected_status=None)
    assert worker.count_faults("scratch.write", "etimedout") >= 3
    with expect_bug():
        assert status["state"] == "succeeded", status["error"]
