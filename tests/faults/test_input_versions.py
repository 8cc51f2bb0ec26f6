"""Input files that get another version, with equal or other content, at equal size."""

import math
import os
import time

import numpy as np
import pytest

from support.checker import read_manifest
from support.gated_job import RANGE_COUNT, RECORD_COUNT, GatedJob, run_to_full_output
from support.process import wait_until
from support.records import create_job, make_records, read_records, write_records

FIRST_FILE = "input/scans-000000.dat"


def overwrite_in_place(path, content):
    """As `cp -p` does for a source with the same modification time."""
    attributes = path.stat()
    with open(path, "r+b") as file:
        file.write(content)
    os.utime(path, ns=(attributes.st_atime_ns, attributes.st_mtime_ns))


def replace_by_rename(path, content):
    attributes = path.stat()
    new_path = path.with_name(".new")
    new_path.write_bytes(content)
    os.utime(new_path, ns=(attributes.st_atime_ns, attributes.st_mtime_ns))
    new_path.rename(path)


def send_again(storage, path):
    """Gives the file another version and the same content."""
    version = storage.get_version(path)[0]
    content = storage.read_file(path)
    if storage.name == "posix":
        replace_by_rename(storage.root / path, content)
    else:
        address = {"Bucket": storage.bucket, "Key": path}
        address["UploadId"] = storage.client.create_multipart_upload(**address)["UploadId"]
        etag = storage.client.upload_part(**address, PartNumber=1, Body=content)["ETag"]
        storage.client.complete_multipart_upload(
            **address, MultipartUpload={"Parts": [{"ETag": etag, "PartNumber": 1}]})
    assert storage.get_version(path)[0] != version


def change_mode(storage, path):
    (storage.root / path).chmod(0o440)


def swap_neighbors(records):
    """Returns the records in an order that leaves the record checksum of most splits equal."""
    return records[np.arange(len(records)) ^ 1]


def start_single_file_job(cluster, point="map.start"):
    """Returns the job once the first of its maps is recorded, and no other can finish."""
    job = create_job(cluster.storage, make_records(RECORD_COUNT), "--ranges", RANGE_COUNT,
                     file_count=1)
    gated_job = GatedJob(cluster, point, job=job)
    [worker] = gated_job.add_workers(1, faults="digest.start=sleep:0")
    gated_job.submit()
    gated_job.wait_for_status(lambda status: status["maps"]["completed"] == 1)
    wait_until(lambda: worker.count_faults(point, "block") > 0, "a second map is blocked")
    return gated_job


def start_mapped_job(cluster, faults="digest.start=sleep:0"):
    gated_job = GatedJob(cluster)
    gated_job.add_workers(2, faults=faults)
    gated_job.run_to_gate()
    return gated_job


def check_complete(job, status):
    manifest = read_manifest(job)
    assert status["input_warning"] is None and status["changed_files"] == []
    assert manifest["changed_files"] == manifest["late_files"] == []


@pytest.mark.parametrize("replace_file", [overwrite_in_place, replace_by_rename])
@pytest.mark.parametrize("change", ["other_records", "other_order"])
def test_replacement_with_equal_size_and_time_is_not_mixed_with_mapped_records(
        cluster, replace_file, change):
    gated_job = start_single_file_job(cluster)
    new_job = gated_job.job.replace(
        records=make_records(RECORD_COUNT, seed=7) if change == "other_records"
        else swap_neighbors(gated_job.job.records))
    replace_file(cluster.storage.root / FIRST_FILE, new_job.records.tobytes())
    gated_job.job = new_job
    check_complete(new_job, gated_job.run_to_success())


@pytest.mark.parametrize("storage, change_version", [
    ("posix", change_mode), ("posix", send_again), ("s3", send_again)], indirect=["storage"])
def test_equal_content_during_the_maps_costs_one_read_of_the_mapped_part(cluster, change_version):
    gated_job = start_single_file_job(cluster)
    change_version(cluster.storage, FIRST_FILE)
    status = gated_job.run_to_success()
    check_complete(gated_job.job, status)
    assert status["maps"]["reruns"] == 1
    assert gated_job.list_events("input_reconciled")


@pytest.mark.parametrize("storage, change_version", [
    ("posix", change_mode), ("posix", send_again), ("s3", send_again)], indirect=["storage"])
def test_equal_content_after_the_maps_costs_one_read_of_the_file(cluster, change_version):
    gated_job = start_mapped_job(cluster)
    change_version(cluster.storage, FIRST_FILE)
    status = gated_job.run_to_success()
    check_complete(gated_job.job, status)
    assert status["reexecuted_bytes"] == gated_job.job.records.size // 4
    assert gated_job.count_starts("map") == status["maps"]["total"]
    assert gated_job.count_starts("reduce") == status["reduces"]["total"]


def test_lost_run_of_a_file_that_was_sent_again_is_recomputed(cluster):
    gated_job = GatedJob(cluster)
    [killed_worker] = gated_job.add_workers(1)
    gated_job.run_to_gate()
    send_again(cluster.storage, FIRST_FILE)
    killed_worker.destroy()
    gated_job.add_workers(1)
    status = gated_job.run_to_success()
    check_complete(gated_job.job, status)
    assert gated_job.count_starts("map") == 2 * status["maps"]["total"]
    assert not gated_job.list_events("job_unsealed")


def test_map_that_read_the_earlier_version_is_not_mixed_in(cluster):
    """The blocked maps have stored their runs, and report them after the new version is pinned."""
    job = create_job(cluster.storage, make_records(RECORD_COUNT), "--ranges", RANGE_COUNT,
                     file_count=1)
    gated_job = GatedJob(cluster, "map.done", 1,
                         job=job.replace(options=(*job.options, "--prepare")))
    [early_worker] = gated_job.add_workers(1)
    gated_job.run_to_gate()
    gated_job.job = job.replace(records=swap_neighbors(job.records))
    replace_by_rename(cluster.storage.root / FIRST_FILE, gated_job.job.records.tobytes())
    cluster.start(1)
    gated_job.submit()
    gated_job.wait_for_events("input_reconciled")
    check_complete(gated_job.job, gated_job.run_to_success())
    assert early_worker.count_faults("map.done", "block") >= 2


@pytest.mark.all_storages
def test_input_that_is_replaced_before_any_map_is_sorted_as_it_is_now(cluster):
    gated_job = GatedJob(cluster, "map.start", 1)
    gated_job.add_workers(2)
    gated_job.run_to_gate()
    gated_job.job = gated_job.job.replace(records=make_records(RECORD_COUNT, seed=7))
    write_records(cluster.storage, "input", gated_job.job.records)
    check_complete(gated_job.job, gated_job.run_to_success())
    assert gated_job.list_events("input_reconciled")


@pytest.mark.parametrize("leaves_new_file", [False, True])
def test_small_mapped_file_that_moves_over_an_unmapped_one_is_sorted_once(cluster, leaves_new_file):
    storage = cluster.storage
    job = create_job(storage, make_records(RECORD_COUNT), "--ranges", RANGE_COUNT, file_count=240)
    gated_job = GatedJob(cluster, "map.start", 3, job)
    gated_job.add_workers(1)
    gated_job.submit()
    status = gated_job.wait_for_status(lambda status: status["maps"]["completed"] == 2)
    assert status["maps"]["total"] > 2
    (storage.root / FIRST_FILE).rename(storage.root / "input/scans-000239.dat")
    if leaves_new_file:
        storage.write_file(FIRST_FILE, make_records(1, seed=7).tobytes())
    gated_job.job = job.replace(records=read_records(storage, storage.list_files("input")))
    check_complete(gated_job.job, gated_job.run_to_success())


def test_successor_repeats_an_unfinished_comparison(cluster):
    digest_gate = cluster.create_gate()
    gated_job = start_mapped_job(cluster, digest_gate.make_rule("digest.start"))
    overwrite_in_place(cluster.storage.root / FIRST_FILE, bytes(100))
    gated_job.gate.open()
    wait_until(lambda: cluster.count_faults("digest.start") > 0, "the comparison starts")
    cluster.coordinators[0].restart()
    digest_gate.open()
    assert gated_job.run_to_success()["changed_files"] == [cluster.storage.get_url(FIRST_FILE)]


@pytest.mark.all_storages
@pytest.mark.parametrize("change", ["appended", "reordered", "late"])
def test_manifest_names_input_that_the_output_lacks(cluster, change):
    storage = cluster.storage
    gated_job = start_mapped_job(cluster)
    path = "input/late.dat" if change == "late" else FIRST_FILE
    records = gated_job.job.records[:RECORD_COUNT // 4 + (change == "appended")]
    records = swap_neighbors(records) if change == "reordered" else records
    storage.write_file(path, records.tobytes())
    status = gated_job.run_to_success()
    expected_lists = {"late_files": [], "changed_files": []}
    expected_lists["late_files" if change == "late" else "changed_files"] = [storage.get_url(path)]
    for report in (status, read_manifest(gated_job.job)):
        assert {name: report[name] for name in expected_lists} == expected_lists


def test_manifest_says_that_the_last_listing_failed(cluster):
    coordinator = cluster.start_coordinator(faults="coordinator.late_files=eio")
    cluster.start(1)
    job = create_job(cluster.storage, make_records(100))
    cluster.run_job(job)
    assert coordinator.count_faults("coordinator.late_files") == 1
    assert "late files are unknown" in read_manifest(job)["input_warning"]


def test_pause_of_the_coordinator_does_not_use_up_the_timeout_of_the_last_listing(cluster):
    listing_timeout_seconds = 10
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule("coordinator.late_files"))
    cluster.start(1)
    job = create_job(cluster.storage, make_records(100))
    job_id = cluster.submit_job(job)
    coordinator.wait_for_fault("coordinator.late_files")
    cluster.sync_state_log()
    coordinator.pause()
    time.sleep(listing_timeout_seconds + 1)
    coordinator.resume()
    cluster.sync_state_log()
    gate.open()
    assert cluster.wait_for_job(job_id)["input_warning"] is None


@pytest.mark.all_storages
@pytest.mark.parametrize("is_equal", [True, False], ids=["equal", "corrected"])
def test_failed_job_resumes_with_the_current_content(cluster, is_equal):
    gated_job = run_to_full_output(cluster)
    if is_equal:
        send_again(cluster.storage, FIRST_FILE)
    else:
        gated_job.job.records[0, 50:] ^= 1
        cluster.storage.write_file(FIRST_FILE, gated_job.job.records[:RECORD_COUNT // 4].tobytes())
    attempt_count = cluster.get_status(gated_job.job_id)["reduces"]["attempts"]
    cluster.workers[0].restart(gated_job.faults)
    status = gated_job.resume_to_success()
    check_complete(gated_job.job, status)
    # The maps of that file compare it, and store runs only if it differs.
    assert gated_job.count_starts("map") == math.ceil(status["maps"]["total"] * 5 / 4)
    assert status["reduces"]["attempts"] - attempt_count == RANGE_COUNT - 2 * is_equal
    gated_job.wait_for_empty_scratch()


def test_finished_job_is_compared_with_its_input_by_content(cluster):
    job = create_job(cluster.storage, make_records(1000), file_count=1)
    cluster.start(1)
    job_id = cluster.run_job(job)["job_id"]
    for change_version in (change_mode, send_again):
        change_version(cluster.storage, FIRST_FILE)
        status = cluster.run_job(job)
        assert status["job_id"] == job_id and status["input_warning"] is None
    replace_by_rename(cluster.storage.root / FIRST_FILE, swap_neighbors(job.records).tobytes())
    assert FIRST_FILE in cluster.run_job(job, expected_status=2)["error"]["message"]
