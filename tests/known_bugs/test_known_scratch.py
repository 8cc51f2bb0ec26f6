"""Open bugs: scratch space that a job cannot use."""

from support.compressors import compress_gzip
from support.known_bug import mark_known_bug
from support.records import Job, make_random_records
from test_known_capacity import KEY, check_success_without_shortage, create_random_job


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
