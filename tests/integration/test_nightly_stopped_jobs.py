"""What a nightly command does with its night's failed or prepared job."""

import json

import numpy as np
import pytest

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


def test_failed_first_job_is_cancelled_once_its_only_file_is_given_up(cluster, storage):
    cluster.start(1)
    nights = Nights(cluster)
    nights.deliver_file(DAY, "bad.dat.gz")
    bad_path = f"scans/{DAY}/bad.dat.gz"
    storage.write_file(bad_path, storage.read_file(bad_path)[:-200])
    nights.sort_day(DAY, expected_status=1)
    storage.delete_file(bad_path)
    nights.sort_day(DAY, expected_status=2)
    assert [job["state"] for job in cluster.run_client("status")["jobs"]] == ["cancelled"]


@pytest.mark.parametrize("bad_count, expected_state", [(2, "cancelled"), (1, "failed")])
def test_failed_job_is_cancelled_only_if_all_its_removed_files_were_bad(cluster, storage, bad_count,
                                                                        expected_state):
    cluster.start(1)
    nights = Nights(cluster)
    for index in range(2):
        nights.deliver_file(DAY, f"{index}.dat.gz")
        path = f"scans/{DAY}/{index}.dat.gz"
        if index < bad_count:
            storage.write_file(path, storage.read_file(path)[:-200])
    nights.sort_day(DAY, expected_status=1)
    storage.delete_directory(f"scans/{DAY}")
    nights.sort_day(DAY, expected_status=2)
    assert [job["state"] for job in cluster.run_client("status")["jobs"]] == [expected_state]


def test_failed_night_continues_after_the_next_night_has_sorted_a_reordered_copy(cluster):
    nights = Nights(cluster, "--duplicate-files", "skip")
    records = nights.deliver_file(DAY, "a.dat")
    nights.deliver_file(DAY, "b.dat")
    run_to_full_output(cluster, nights.make_job(DAY, "--ranges", RANGE_COUNT).replace(
        records=np.vstack(nights.deliveries)))
    cluster.workers[0].restart()
    cluster.wait_for_workers()
    nights.storage.write_file(f"scans/{NEXT_DAY}/copy.dat", records[::-1].tobytes())
    nights.sort_day(NEXT_DAY, expected_status=4)
    nights.sort_day(DAY, "--ranges", RANGE_COUNT)
    nights.check_outputs()


def test_lost_prepared_file_is_reported_if_the_other_files_are_copies(cluster, storage):
    cluster.start(1)
    nights = Nights(cluster)
    nights.deliver_file(DAY, "a.dat")
    nights.sort_day(DAY)
    nights.copy_file(f"{DAY}/a.dat", f"{NEXT_DAY}/a.dat")
    nights.deliver_file(NEXT_DAY, "b.dat")
    nights.sort_day(NEXT_DAY, "--prepare")
    storage.delete_file(f"scans/{NEXT_DAY}/b.dat")
    assert f"{NEXT_DAY}/b.dat" in nights.sort_day(NEXT_DAY, expected_status=4).stderr


@pytest.mark.parametrize("file_count", [0, 1])
def test_refused_command_with_another_input_keeps_the_prepared_job(cluster, storage, file_count):
    cluster.start(1)
    nights = Nights(cluster)
    for day in (DAY, NEXT_DAY)[:1 + file_count]:
        nights.deliver_file(day, "a.dat")
    nights.sort_day(DAY)
    job_id = json.loads(nights.sort_day(NEXT_DAY, "--prepare").stdout)["job_id"]
    job = nights.make_job(DAY, "--exclude-sorted", storage.get_url(f"sorted/{DAY}")).replace(
        output=f"sorted/{NEXT_DAY}", records=nights.deliveries[0])
    reply = cluster.run_client("submit", *job.get_options(), expected_status=2)
    assert reply["error"]["reason"] == "all_sorted"
    assert cluster.get_status(job_id)["state"] == "prepared"


def test_prepared_job_is_kept_while_its_files_are_missing(cluster, storage):
    cluster.start(1)
    nights = Nights(cluster)
    nights.deliver_file(DAY, "a.dat")
    nights.sort_day(DAY, "--prepare")
    storage.delete_file(f"scans/{DAY}/a.dat")
    nights.sort_day(DAY, expected_status=2)
    assert [job["state"] for job in cluster.run_client("status")["jobs"]] == ["prepared"]


def test_night_stays_incomplete_if_its_removed_file_is_restored_in_part(cluster, storage):
    cluster.start(1)
    nights = Nights(cluster)
    nights.deliver_file(DAY, "a.dat")
    records = nights.deliver_file(DAY, "b.dat")
    nights.sort_day(DAY, "--prepare")
    storage.delete_file(f"scans/{DAY}/b.dat")
    nights.sort_day(DAY, expected_status=4)
    for record_count in (0, 100):
        storage.write_file(f"scans/{DAY}/b.dat", records[:record_count].tobytes())
        assert "removed_sources" in nights.sort_day(DAY, expected_status=4).stderr


def test_prepared_night_accepts_a_new_header_once_its_job_is_cancelled(cluster):
    cluster.start(1)
    nights = Nights(cluster)
    nights.deliver_file(DAY, "a.dat")
    nights.deliver_file(DAY, "b.dat", b"HDR".ljust(64))
    job_id = json.loads(nights.sort_day(DAY, "--prepare").stdout)["job_id"]
    nights.options = ("--header-bytes", 64, "--header-prefix", "HDR")
    messages = nights.sort_day(DAY, expected_status=2).stderr
    assert "cancel that job" in messages and "#end-an-exclusion" not in messages
    cluster.run_client("cancel", job_id)
    nights.sort_day(DAY)
    nights.check_outputs()
