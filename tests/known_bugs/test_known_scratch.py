"""Open bugs: scratch space that a job cannot use."""

from support.compressors import compress_gzip
from support.known_bug import expect_bug, mark_known_bug
from support.process import wait_until
from support.records import Job, make_random_records
from test_known_capacity import KEY, check_success_without_shortage, create_random_job, prepare_job


@mark_known_bug(161)
def test_runs_of_a_failed_urgent_job_do_not_fail_the_job_that_it_suspended(cluster):
    cluster.start_coordinator()
    job = create_random_job(cluster, 200_000)
    cluster.submit_job(job)
    records = make_random_records(200_000, seed=2)
    cluster.storage.write_file("urgent/a.dat.gz", compress_gzip(records.tobytes()))
    urgent_id = cluster.submit_job(Job(cluster.storage, records, ("urgent",), "urgent-output", KEY,
                                       ("--priority", 1, "--expect-records", 1)))
    cluster.start(1, "--scratch-limit", "30MB", memory="32MiB")
    error = cluster.wait_for_job(urgent_id, expected_status=1)["error"]
    assert error["code"] == "record_count_mismatch"
    check_success_without_shortage(cluster, job)


@mark_known_bug(165)
def test_worker_that_joined_after_prepare_deletes_the_runs_of_a_lost_one(cluster):
    directory = cluster.directory / "shared"
    [lost_worker] = cluster.start(1, scratch_directory=directory)
    job_id = prepare_job(cluster, create_random_job(cluster, 10_000))["job_id"]
    [survivor] = cluster.start(1, scratch_directory=directory)
    lost_worker.kill()
    assert survivor.list_run_files()
    cluster.run_client("cancel", job_id)
    with expect_bug():
        wait_until(lambda: not survivor.list_run_files(), "the lost runs are deleted",
                   timeout_seconds=5)
