"""What a nightly command does with its night's failed or prepared job."""

from support.gated_job import RANGE_COUNT, run_to_full_output
from support.http_api import HttpApi
from support.nightly import Nights

DAY, NEXT_DAY = "2027-03-01", "2027-03-02"


def sum_metric(api, name):
    return sum(value for series, value in api.get_metrics().items() if series.split()[0] == name)


def test_no_job_counts_as_failed_once_its_bad_file_is_given_up(cluster, storage):
    api = HttpApi(cluster)
    cluster.start(1)
    nights = Nights(cluster, "--max-bad-files", 1)
    for day, name in ((DAY, "a.dat"), (DAY, "bad.dat.gz"), (NEXT_DAY, "a.dat")):
        nights.deliver_file(day, name)
    bad_path = f"scans/{DAY}/bad.dat.gz"
    storage.write_file(bad_path, storage.read_file(bad_path)[:-200])
    nights.sort_day(DAY, expected_status=4)
    nights.sort_day(NEXT_DAY, expected_status=4)
    assert sum_metric(api, "rangesort_job_failed") == 1
    storage.delete_file(bad_path)
    nights.sort_day(DAY)
    failed_count = sum_metric(api, "rangesort_job_failed")
    assert failed_count == 0


def test_no_job_counts_as_prepared_after_a_night_without_files(cluster):
    api = HttpApi(cluster)
    cluster.start(1)
    nights = Nights(cluster)
    nights.sort_day(DAY, "--prepare")
    nights.sort_day(DAY, expected_status=2)
    prepared_count = sum_metric(api, "rangesort_job_prepared")
    assert prepared_count == 0


def test_failed_night_keeps_its_ranges_after_the_next_night_is_published(cluster):
    nights = Nights(cluster)
    records = nights.deliver_file(DAY, "a.dat")
    job = nights.make_job(DAY, "--ranges", RANGE_COUNT).replace(records=records)
    gated = run_to_full_output(cluster, job)
    cluster.workers[0].restart()
    cluster.wait_for_workers()
    nights.deliver_file(DAY, "late.dat")
    nights.deliver_file(NEXT_DAY, "a.dat")
    nights.sort_day(NEXT_DAY, expected_status=4)
    assert nights.list_outputs() == [NEXT_DAY]
    attempt_count = cluster.get_status(gated.job_id)["reduces"]["attempts"]
    nights.sort_day(DAY, "--ranges", RANGE_COUNT)
    nights.check_outputs()
    status = cluster.get_status(gated.job_id)
    assert status["state"] == "succeeded"
    assert status["reduces"]["attempts"] - attempt_count < RANGE_COUNT


def test_prepared_job_is_kept_while_its_files_are_missing(cluster, storage):
    cluster.start(1)
    nights = Nights(cluster)
    nights.deliver_file(DAY, "a.dat")
    nights.sort_day(DAY, "--prepare")
    storage.delete_file(f"scans/{DAY}/a.dat")
    nights.sort_day(DAY, expected_status=2)
    assert [job["state"] for job in cluster.run_client("status")["jobs"]] == ["prepared"]


def test_night_is_complete_once_its_restored_file_is_sorted(cluster, storage):
    cluster.start(1)
    nights = Nights(cluster)
    nights.deliver_file(DAY, "a.dat")
    content = nights.deliver_file(DAY, "b.dat").tobytes()
    nights.sort_day(DAY, "--prepare")
    storage.delete_file(f"scans/{DAY}/b.dat")
    for _ in range(2):
        nights.sort_day(DAY, expected_status=4)
    storage.write_file(f"scans/{DAY}/b.dat", content)
    for _ in range(2):
        nights.sort_day(DAY)
    nights.check_outputs()
