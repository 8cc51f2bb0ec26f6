"""Open bugs of restored state, alerts, start-up checks and the staging directory."""

import shutil

from support.checker import is_published
from support.gated_job import RANGE_COUNT, run_to_full_output
from support.http_api import HttpApi
from support.known_bug import expect_bug, mark_known_bug
from support.nightly import Nights
from support.records import create_job, make_records

DAY, NEXT_DAY = "2027-03-01", "2027-03-02"


def sum_metric(api, name):
    return sum(value for series, value in api.get_metrics().items() if series.split()[0] == name)


@mark_known_bug(134)
def test_restored_state_does_not_publish_a_job_that_was_cancelled_after_the_backup(cluster):
    coordinator = cluster.start_coordinator()
    job = create_job(cluster.storage, make_records(1000))
    job_id = cluster.submit_job(job)
    state_directory, backup_directory = cluster.storage.root / "state", cluster.directory / "backup"
    coordinator.kill()
    shutil.copytree(state_directory, backup_directory)
    coordinator.start()
    assert cluster.run_client("cancel", job_id)["state"] == "cancelled"
    cluster.start(1)
    coordinator.kill()
    shutil.rmtree(state_directory)
    shutil.copytree(backup_directory, state_directory)
    coordinator.start()
    cluster.wait_for_job(job_id, expected_status=None)
    with expect_bug():
        assert not is_published(job)


@mark_known_bug(135)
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
    with expect_bug():
        assert failed_count == 0


@mark_known_bug(135)
def test_no_job_counts_as_prepared_after_a_night_without_files(cluster):
    api = HttpApi(cluster)
    cluster.start(1)
    nights = Nights(cluster)
    nights.sort_day(DAY, "--prepare")
    nights.sort_day(DAY, expected_status=2)
    prepared_count = sum_metric(api, "rangesort_job_prepared")
    with expect_bug():
        assert prepared_count == 0


@mark_known_bug(168)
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
    with expect_bug():
        assert status["reduces"]["attempts"] - attempt_count < RANGE_COUNT
