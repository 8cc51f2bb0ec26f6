"""Prepared jobs that lose their runs."""

from support.known_bug import expect_bug, mark_known_bug
from support.records import create_job, make_records


@mark_known_bug(687)
def test_start_with_a_wrong_clock_expires_no_prepared_job(cluster):
    cluster.start(1)
    job = create_job(cluster.storage, make_records(1000))
    job_id = cluster.run_job(job.replace(options=("--prepare",)))["job_id"]
    [coordinator] = cluster.coordinators
    for offset in ("96h", "0s"):
        coordinator.environment = {**cluster.environment, "RANGESORT_CLOCK_OFFSET": offset}
        coordinator.restart()
        cluster.wait_for_workers()
        cluster.sync_state_log()
    status = cluster.run_job(job)
    with expect_bug():
        assert (status["job_id"], status["maps"]["reruns"]) == (job_id, 0)
