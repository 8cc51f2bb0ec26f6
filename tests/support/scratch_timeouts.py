"""A prepared job that continues while its only scratch disk times out."""

from support.checker import check_output
from support.records import create_job, make_records


def continue_job_during_timeouts(cluster):
    """Returns its final status. The timeouts outlast the first inventory, and no rerun succeeds."""
    [worker] = cluster.start(1)
    job = create_job(cluster.storage, make_records(1000), file_count=1)
    cluster.run_job(job.replace(options=("--prepare",)))
    assert len(worker.list_run_files()) == 1
    worker.terminate()
    rules = ",".join(["scratch.open=etimedout@1"] * 9)  # Each sees only what the earlier pass on.
    worker.start(faults=f"{rules},scratch.write=etimedout")
    status = cluster.run_client("wait", cluster.submit_job(job), "--timeout", "40s",
                                expected_status=None)
    assert worker.count_faults("scratch.open", "etimedout") >= 8
    assert status["state"] == "succeeded"
    check_output(job)
    return status
