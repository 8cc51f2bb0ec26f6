"""Whatever a night lacks gives exit status 4, and is reported to operators, readers and monitoring
until it is resolved or acknowledged."""

import hashlib

import numpy as np
import pytest

from support.datasets import make_scans
from support.http_api import HttpApi
from support.nights import DAYS, Nights, make_large_scans
from support.pending_files import keep_both_contents
from support.process import wait_until
from support.status_page import start_browser

DAY, NEXT_DAY = DAYS[:2]
PENDING_METRIC = "rangesort_dataset_pending_files"


@pytest.mark.parametrize("name, cause", [("late.dat", "multiple"), ("late.dat.tmp", "upload"),
                                         ("a.dat", "changed"), ("matches no file.dat", "multiple")])
@pytest.mark.parametrize("day", [DAY, NEXT_DAY])
def test_late_input_that_cannot_be_sorted_is_pending(nights, name, cause, day):
    nights.sort_new_files(f"{DAY}/a.dat")
    records = nights.expected_files[f"{DAY}/a.dat"][:None if name == "a.dat" else 0]
    nights.deliver_file(f"{DAY}/{name}", np.vstack([records, make_scans(10)]),
                        cut_bytes=cause == "multiple")
    if day == NEXT_DAY:
        nights.add_files(f"{NEXT_DAY}/b.dat")
    for _ in range(2):
        messages = nights.run_nightly(day, expected_status=4).stderr
        assert name in messages and cause in messages
    assert set(nights.list_outputs()) == {DAY, day}
    nights.check_pending(f"{DAY}/{name}")


def test_checksum_file_that_arrives_after_the_sort_reveals_a_cut_file(nights):
    path, records = f"{DAY}/a.dat", make_scans()
    nights.expected_files[path] = nights.deliver_file(path, records[:400])
    nights.run_nightly(DAY)
    nights.storage.write_file(f"scans/{path}.sha256",
                              f"{hashlib.sha256(records).hexdigest()}  a.dat\n".encode())
    for _ in range(2):
        assert path in nights.run_nightly(DAY, expected_status=4).stderr
        nights.check_pending(path)
    nights.expected_files[path] = nights.deliver_file(path, records)
    nights.run_nightly(DAY, "--changed-files", "replace")
    nights.check_complete()


def test_input_that_grows_after_its_map_is_pending(cluster):
    gate = cluster.create_gate()
    [worker] = cluster.start(1, faults=gate.make_rule("reduce.start"))
    nights = Nights(cluster)
    records = nights.add_files(f"{DAY}/a.dat")
    nightly = nights.start_nightly(DAY)
    worker.wait_for_fault("reduce.start", "block")
    nights.deliver_file(f"{DAY}/a.dat", np.vstack([records, make_scans(1)]))
    gate.open()
    assert nightly.wait_for_exit() == 4, nightly.read_log()
    assert f"{DAY}/a.dat" in nightly.read_log()
    nights.check_pending(f"{DAY}/a.dat")


@pytest.mark.parametrize("is_late", [False, True], ids=["punctual", "late"])
def test_correction_under_a_longer_name_is_pending_until_the_old_file_is_withdrawn(nights, is_late):
    nights.add_files(f"{DAY}/a.dat")
    if is_late:
        nights.run_nightly(DAY)
    nights.sort_new_files(f"{DAY}/b.dat")
    nights.delete_file(f"{DAY}/b.dat")
    corrected = nights.deliver_file(f"{DAY}/b-v2.dat")
    assert "ambiguous" in nights.run_nightly(DAY, expected_status=4).stderr
    nights.check_records(nights.expected_files.values())
    nights.withdraw_file(f"{DAY}/b.dat")
    nights.expected_files[f"{DAY}/b-v2.dat"] = corrected
    del nights.expected_files[f"{DAY}/b.dat"]
    nights.run_nightly(DAY)
    nights.check_complete()


@pytest.mark.parametrize("name", ["cut.dat", "cut.dat.gz"])
@pytest.mark.parametrize("repair_day", [DAY, NEXT_DAY])
def test_bad_file_is_pending_until_its_repair_is_sorted(nights, name, repair_day):
    nights.options = ("--max-bad-files", 1)
    path = f"{DAY}/{name}"
    records = nights.deliver_file(path, make_large_scans(), cut_bytes=30)
    nights.add_files(f"{DAY}/a.dat")
    for day in (DAY, DAY, NEXT_DAY):
        if day == NEXT_DAY:
            nights.add_files(f"{day}/a.dat")
        messages = nights.run_nightly(day, expected_status=4).stderr
        assert path in messages and "vanished" not in messages and "--allow-empty" not in messages
        nights.check_pending(path)
    assert nights.list_outputs() == [DAY, NEXT_DAY]
    job_table = nights.cluster.run_command("status", *nights.cluster.get_coordinator_option())
    assert b"omitted_files=1" in job_table.stdout

    nights.expected_files[path] = nights.deliver_file(path, records)
    for _ in range(2):
        messages = nights.run_nightly(repair_day).stderr
        assert "warning" not in messages and "omitted" not in messages
    nights.check_output(f"{DAY}-late-1", path)
    nights.check_complete()


def test_leftover_upload_is_a_bad_file_that_delays_no_other(nights):
    path = f"{DAY}/a.dat.part"
    nights.deliver_file(path, nights.add_files(f"{DAY}/a.dat")[:100])
    assert "unfinished upload" in nights.run_nightly(DAY, expected_status=2).stderr
    nights.options = ("--max-bad-files", 1)
    for name in ("b.dat", "late.dat"):
        assert path in nights.sort_new_files(f"{DAY}/{name}", expected_status=4).stderr
        nights.check_pending(path)
    nights.delete_file(path)
    nights.run_nightly(DAY)
    nights.check_complete()


@pytest.mark.parametrize("resolution", ["restored", "moved", "acknowledged"])
@pytest.mark.parametrize("are_others_copies", [False, True])
def test_prepared_file_that_vanishes_is_pending_until_all_its_records_return(nights, resolution,
                                                                             are_others_copies):
    path = f"{NEXT_DAY}/b.dat"
    nights.sort_new_files(f"{DAY}/a.dat")
    if are_others_copies:
        nights.copy_file(f"{DAY}/a.dat", f"{NEXT_DAY}/a.dat")
    else:
        nights.add_files(f"{NEXT_DAY}/a.dat")
    records = nights.deliver_file(path)
    nights.run_nightly(NEXT_DAY, "--prepare")
    nights.delete_file(path)
    assert path in nights.run_nightly(NEXT_DAY, expected_status=4).stderr
    assert path in nights.sort_new_files(f"{DAYS[2]}/a.dat", expected_status=4).stderr
    nights.check_pending(path)

    if resolution == "acknowledged":
        nights.run_command("acknowledge", "--file", nights.get_file_url(path))
    else:
        nights.expected_files[path] = nights.deliver_file(
            path if resolution == "restored" else f"{DAYS[2]}/moved.dat", records)
    nights.run_nightly(DAYS[2])
    nights.check_complete()


def test_night_stays_incomplete_if_its_vanished_file_is_restored_in_part(nights):
    path = f"{DAY}/b.dat"
    nights.add_files(f"{DAY}/a.dat")
    records = nights.deliver_file(path)
    nights.run_nightly(DAY, "--prepare")
    nights.delete_file(path)
    nights.run_nightly(DAY, expected_status=4)
    for record_count in (0, 100):
        nights.deliver_file(path, records[:record_count])
        assert path in nights.run_nightly(DAY, expected_status=4).stderr
        assert nights.get_file_url(path) in nights.list_pending_urls()


@pytest.fixture
def api(cluster):
    created = HttpApi(cluster)
    cluster.start(1)
    return created


def sum_metric(api, name):
    return sum(value for series, value in api.get_metrics().items() if series.split()[0] == name)


def test_omitted_file_is_in_the_metrics_although_a_newer_job_exists(cluster, api):
    nights = Nights(cluster, "--max-bad-files", 1)
    nights.sort_new_files(f"{DAY}/a.dat")
    nights.deliver_file(f"{NEXT_DAY}/cut.dat", cut_bytes=1)
    nights.sort_new_files(f"{NEXT_DAY}/a.dat", expected_status=4)
    clean_id, job_id = (job["job_id"] for job in nights.list_jobs()[:2])
    nights.add_files(f"{DAYS[2]}/a.dat")
    nights.run_nightly(DAYS[2], "--prepare")
    metrics = api.get_metrics()
    assert metrics.get(f"rangesort_job_omitted_files {job_id}") == 1
    assert f"rangesort_job_omitted_files {clean_id}" not in metrics


def test_refused_night_is_shown_until_its_command_is_accepted(cluster, api):
    nights = Nights(cluster)
    nights.sort_new_files(f"{DAY}/a.dat")
    nights.add_files(f"{NEXT_DAY}/a.dat")
    path = f"{NEXT_DAY}/<b>a.dat.bak"
    nights.deliver_file(path)
    nights.run_nightly(NEXT_DAY, "--prepare", expected_status=2)
    assert not api.get_metrics().get("rangesort_refused_outputs")

    nights.run_nightly(NEXT_DAY, expected_status=2)
    nights.sort_new_files(f"{DAY}/late.dat", expected_status=4)
    assert api.get_metrics().get("rangesort_refused_outputs") == 1
    with start_browser() as page:
        page.open(api)
        page.wait_for_text("#refusals", f"sorted/{NEXT_DAY} was refused")
        assert path in page.get_text("#refusals")

    # A sync that finds no late file, or an archived input, is no refusal.
    nights.delete_file(path)
    nights.archive_input(DAY)
    for _ in range(2):
        nights.run_nightly(NEXT_DAY)
    assert api.get_json("/api/status")["refusals"] == []


def test_changed_file_is_in_the_metrics_until_it_is_replaced(cluster, api):
    nights = Nights(cluster)
    nights.sort_new_files(f"{DAY}/a.dat")
    nights.add_files(f"{DAY}/a.dat")
    nights.sort_new_files(f"{NEXT_DAY}/a.dat", expected_status=4)
    wait_until(lambda: sum_metric(api, PENDING_METRIC) == 1, "the metric counts the file")
    nights.run_nightly(NEXT_DAY, "--changed-files", "replace")
    wait_until(lambda: sum_metric(api, PENDING_METRIC) == 0, "the metric is reset")
    nights.check_complete()


def test_no_job_counts_as_failed_once_its_bad_file_is_given_up(cluster, api):
    nights = Nights(cluster, "--max-bad-files", 1)
    path = f"{DAY}/bad.dat.gz"
    nights.deliver_file(path, make_large_scans(), cut_bytes=200)
    nights.sort_new_files(f"{DAY}/a.dat", f"{NEXT_DAY}/a.dat", expected_status=4)
    nights.delete_file(path)
    nights.run_command("acknowledge", "--file", nights.get_file_url(path))
    nights.run_nightly(DAY)
    assert sum_metric(api, "rangesort_job_failed") == 0
    nights.check_complete()


def test_no_job_counts_as_prepared_after_a_night_without_files(cluster, api):
    nights = Nights(cluster)
    nights.run_nightly(DAY, "--prepare")
    nights.run_nightly(DAY, expected_status=2)
    assert sum_metric(api, "rangesort_job_prepared") == 0


@pytest.mark.all_storages
@pytest.mark.parametrize("name", ["b.dat", "b.dat.gz", "b.dat.zst"])
@pytest.mark.parametrize("replacement", ["other", "copy", "empty"])
@pytest.mark.parametrize("is_late", [False, True])
def test_file_without_the_records_of_a_cut_one_is_no_repair(nights, name, replacement, is_late):
    sorted_records = nights.deliver_file(f"{DAY}/a.dat")
    if is_late:
        nights.run_sync()
    path = f"{DAY}/{name}"
    intended = nights.deliver_file(path, make_scans(3000), cut_bytes=10)
    nights.run_sync("--max-bad-files", 1, expected_status=4)
    other = nights.deliver_file(path, {"other": None, "copy": sorted_records,
                                       "empty": intended[:0]}[replacement])
    for _ in range(2):
        assert "unrepaired" in nights.run_sync(expected_status=4).stderr
    assert name in nights.check_records([sorted_records] + [other] * (replacement == "other"))
    nights.deliver_file(path, intended)
    if replacement == "copy":
        keep_both_contents(nights, path)
    nights.run_sync("--changed-files", "replace")
    assert nights.check_records([sorted_records, intended]) == ""


@pytest.mark.parametrize("readable_count, record_count", [(0, 501), (1, 501), (500, 501), (9, 10)])
def test_completed_copy_is_a_repair_only_if_the_cut_file_had_one_of_its_records(
        nights, readable_count, record_count):
    records = nights.deliver_file(f"{DAY}/a.dat", make_scans(record_count))
    nights.run_sync()
    path = f"{DAY}/b.dat"
    nights.deliver_file(path, records[:readable_count + 1], cut_bytes=1)
    nights.run_sync(expected_status=4)
    nights.deliver_file(path, records)
    if readable_count == 0:
        assert "no readable record" in nights.run_sync(expected_status=4).stderr
        nights.run_command("acknowledge", "--file", nights.get_file_url(path))
    nights.run_sync()
    assert nights.check_records([records]) == ""
