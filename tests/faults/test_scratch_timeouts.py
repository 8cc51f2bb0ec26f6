"""A scratch disk that stores runs, but whose reads time out."""

from support.gated_job import GatedJob


def test_runs_that_cannot_be_opened_for_a_timeout_are_recomputed(cluster):
    gated = GatedJob(cluster)
    [faulty_worker] = gated.add_workers(1, faults="scratch.open=etimedout")
    gated.add_workers(1)
    gated.submit()
    gated.gate.open()
    status = cluster.run_client("wait", gated.job_id, "--timeout", "60s", expected_status=None)
    assert faulty_worker.count_faults("scratch.open", "etimedout") > 0
    assert status["state"] == "succeeded"
    gated.run_to_success()
    assert any("ETIMEDOUT" in event["message"] for event in gated.list_events("run_lost"))


def test_brief_timeouts_lose_no_run(cluster):
    gated = GatedJob(cluster)
    rules = ",".join(f"scratch.open=etimedout@{count}" for count in (1, 2))
    [worker] = gated.add_workers(1, faults=rules)
    gated.submit()
    gated.gate.open()
    gated.run_to_success()
    assert worker.count_faults("scratch.open", "etimedout") == 2
    assert gated.list_events("run_lost") == []
