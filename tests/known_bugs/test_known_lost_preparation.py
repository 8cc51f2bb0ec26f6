"""Prepared jobs that lose their runs."""

import contextlib

from support.known_bug import expect_bug, mark_known_bug
from support.nights import DAYS, Nights
from support.process import wait_until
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
        if offset == "96h":
            with contextlib.suppress(AssertionError):
                wait_until(lambda: cluster.get_status(job_id)["state"] != "prepared",
                           "the job expires")
        cluster.wait_for_workers()
        cluster.sync_state_log()
    status = cluster.run_job(job)
    with expect_bug():
        assert (status["job_id"], status["maps"]["reruns"]) == (job_id, 0)


@mark_known_bug(692)
def test_prepared_night_keeps_its_runs_while_its_files_are_missing(cluster):
    cluster.start(1)
    nights = Nights(cluster)
    nights.add_files(f"{DAYS[0]}/a.dat")
    nights.run_nightly(DAYS[0], "--prepare")
    [job] = nights.list_jobs()
    assert job["state"] == "prepared"
    nights.delete_file(f"{DAYS[0]}/a.dat")
    nights.run_nightly(DAYS[0], expected_status=4)
    with expect_bug():
        assert cluster.get_status(job["job_id"])["state"] in ("prepared", "failed")
