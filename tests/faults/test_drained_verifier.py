"""A draining worker reads ranges back only if no other worker can."""

import pytest

from support.checker import check_output
from support.gated_job import GatedJob
from support.records import create_job, make_records


@pytest.mark.parametrize("has_other_worker", [False, True])
def test_job_succeeds_if_a_worker_is_drained_in_the_last_range(cluster, has_other_worker):
    job = create_job(cluster.storage, make_records(1000), "--ranges", 1)
    gated = GatedJob(cluster, "reduce.start", 1, job)
    [worker] = gated.add_workers(1, faults="verify.start=sleep:0")
    gated.submit()
    worker.wait_for_fault("reduce.start", "block")
    worker_id = cluster.run_client("workers")["workers"][0]["worker_id"]
    if has_other_worker:
        gated.add_workers(1)
    cluster.run_client("drain", worker_id)
    gated.gate.open()
    status = gated.wait_for_status(lambda status: status["state"] == "succeeded" or (
        status["phase"] == "commit" and "no worker" in (status["blocked_reason"] or "")))
    assert status["state"] == "succeeded"
    assert worker.wait_for_exit() == 0
    assert worker.count_faults("verify.start", "sleep") == (0 if has_other_worker else 1)
    check_output(job, is_cleaned_up=False)


def test_job_is_not_blocked_while_a_draining_worker_reads_it_back(cluster):
    job = create_job(cluster.storage, make_records(1000), "--ranges", 1)
    gated = GatedJob(cluster, "verify.start", 1, job)
    [worker] = gated.add_workers(1)
    gated.submit()
    worker.wait_for_fault("verify.start", "block")
    cluster.run_client("drain", cluster.run_client("workers")["workers"][0]["worker_id"])
    status = gated.wait_for_status(lambda status: status["phase"] == "commit")
    assert "no worker" not in (status["blocked_reason"] or "")
    gated.gate.open()
    gated.wait_for_status(lambda status: status["state"] == "succeeded")
