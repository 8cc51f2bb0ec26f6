"""The open part of bug 55: a draining worker does not read ranges back."""

from support.gated_job import GatedJob
from support.known_bug import expect_bug, mark_known_bug
from support.records import create_job, make_records


@mark_known_bug(55)
def test_job_succeeds_if_its_only_worker_is_drained_in_the_last_range(cluster):
    job = create_job(cluster.storage, make_records(1000), "--ranges", 1)
    gated = GatedJob(cluster, "reduce.start", 1, job)
    [worker] = gated.add_workers(1)
    gated.submit()
    worker.wait_for_fault("reduce.start", "block")
    cluster.run_client("drain", cluster.run_client("workers")["workers"][0]["worker_id"])
    gated.gate.open()
    status = gated.wait_for_status(lambda status: status["state"] == "succeeded" or (
        status["phase"] == "commit" and "no worker" in (status["blocked_reason"] or "")))
    with expect_bug():
        assert status["state"] == "succeeded"
