"""The scratch space that a stopped job's runs take from the next job."""

from support.checker import check_output
from support.process import wait_until
from support.records import create_job, make_random_records

# Holds the runs of one job, but not of two.
SCRATCH_LIMIT = ("--scratch-limit", "30MB")


def create_named_job(cluster, name, seed):
    return create_job(cluster.storage, make_random_records(200_000, seed=seed), key="0:10",
                      directory=name, output=f"{name}-output")


def prepare_job(cluster, job):
    status = cluster.run_client("submit", *job.get_options(), "--prepare")
    assert status["state"] == "prepared"
    return status["job_id"]


def wait_for_success_or_shortage(cluster, job_id):
    def get_decisive_status():
        status = cluster.get_status(job_id)
        has_ended = status["state"] not in ("queued", "running")
        return status if has_ended or "scratch" in (status["blocked_reason"] or "") else None

    return wait_until(get_decisive_status, "the job ends or lacks scratch")


def test_lost_runs_of_a_stopped_job_take_no_scratch(cluster):
    [old_worker] = cluster.start(1, *SCRATCH_LIMIT)
    prepare_job(cluster, create_named_job(cluster, "old", seed=1))
    old_worker.destroy()
    cluster.start(1, *SCRATCH_LIMIT)
    job = create_named_job(cluster, "new", seed=2)
    status = wait_for_success_or_shortage(cluster, cluster.submit_job(job))
    assert status["state"] == "succeeded", status["blocked_reason"]
    check_output(job)


def test_shortage_names_the_job_that_keeps_runs_and_ends_with_its_cancellation(cluster):
    cluster.start(1, *SCRATCH_LIMIT)
    old_job_id = prepare_job(cluster, create_named_job(cluster, "old", seed=1))
    job = create_named_job(cluster, "new", seed=2)
    job_id = cluster.submit_job(job)
    status = wait_for_success_or_shortage(cluster, job_id)
    assert f"job_id={old_job_id} keeps runs" in status["blocked_reason"]
    assert status["maps"]["attempts"] == 0
    cluster.run_client("cancel", old_job_id)
    cluster.wait_for_job(job_id)
    check_output(job)
