"""Input that becomes unreadable or changes while a job runs."""

import os

import pytest

from support.checker import check_no_output, check_output
from support.gated_job import RECORD_COUNT, GatedJob
from support.outputs import convert_to_release_1_0, damage_range
from support.records import Job, create_job, make_records, write_records

LAST_FILE = "input/scans-000003.dat"


@pytest.mark.all_storages
def test_missing_file_fails_the_job_and_its_return_resumes_it(cluster):
    storage = cluster.storage
    gated = GatedJob(cluster)
    victim, _ = gated.add_workers(2)
    gated.run_to_gate()
    path = storage.get_url("input")
    if storage.name == "posix":
        os.rename(path, f"{path}.moved")
    else:
        storage.delete_directory("input")
    lost_run_count = gated.count_runs([victim])
    victim.destroy()
    error = gated.run_to_failure()
    assert error["code"] in ("input_unreadable", "input_changed")
    assert error["path"].startswith(f"{path}/scans-") and error["path"] in error["message"]

    if storage.name == "posix":
        os.rename(f"{path}.moved", path)
    else:
        write_records(storage, "input", gated.job.records)
    failed = cluster.get_status(gated.job_id)
    status = gated.resume_to_success()
    assert status["maps"]["attempts"] - failed["maps"]["attempts"] == lost_run_count
    assert failed["reduces"]["completed"] == 2
    assert status["reduces"]["attempts"] - failed["reduces"]["attempts"] == (
        status["reduces"]["total"] - 2)


@pytest.mark.all_storages
def test_read_errors_on_every_worker_fail_the_job(cluster):
    cluster.shorten_retry_period()
    gated = GatedJob(cluster)
    workers = gated.add_workers(2, faults="input.read=eio")
    error = gated.run_to_failure()
    assert error["code"] == "input_unreadable"
    assert error["path"].startswith(cluster.storage.get_url("input/scans-"))
    assert "Input/output error" in error["message"]
    for worker in workers:
        worker.restart()
    gated.resume_to_success()


@pytest.mark.all_storages
def test_read_errors_on_one_worker_only_delay_the_job(cluster):
    gated = GatedJob(cluster)
    [faulty_worker] = gated.add_workers(1, faults="input.read=eio")
    gated.add_workers(1)
    gated.run_to_success()
    assert faulty_worker.count_faults("input.read") > 0


@pytest.mark.all_storages
@pytest.mark.parametrize("record_count", [RECORD_COUNT - 4, RECORD_COUNT, RECORD_COUNT + 4],
                         ids=["shorter", "same_size", "longer"])
def test_job_sorts_input_that_is_replaced_during_its_maps_as_it_is_now(cluster, record_count):
    if record_count == RECORD_COUNT:
        # At equal size, only a recorded run can show the change.
        gated = GatedJob(cluster, "map.start", 2)
        gated.add_workers(1)
        gated.submit()
        gated.wait_for_status(lambda status: status["maps"]["completed"] == 1)
    else:
        gated = GatedJob(cluster, "map.start", 1)
        gated.add_workers(2)
        gated.run_to_gate()
    new_job = gated.job.replace(records=make_records(record_count, seed=7))
    write_records(cluster.storage, "input", new_job.records)
    gated.job = new_job
    assert gated.run_to_success()["changed_files"] == []
    assert gated.list_events("input_reconciled")


def test_map_rerun_detects_a_change_that_keeps_size_and_modification_time(cluster):
    gated = GatedJob(cluster)
    [victim] = gated.add_workers(1)
    gated.run_to_gate()
    path = cluster.storage.root / LAST_FILE
    attributes = path.stat()
    with open(path, "r+b") as file:
        file.seek(-8, os.SEEK_END)
        file.write(b"modified")
    os.utime(path, ns=(attributes.st_atime_ns, attributes.st_mtime_ns))
    victim.destroy()
    gated.add_workers(1)
    gated.job.records[-1, -8:] = list(b"modified")
    assert gated.run_to_success()["changed_files"] == []
    [event] = gated.list_events("job_unsealed")
    assert str(path) in event["message"]


@pytest.mark.all_storages
@pytest.mark.parametrize("damaged_index, range_index, is_mapped", [
    (0, 0, True), (0, -1, False), (1, -1, True), (1, -1, False)])
def test_corrupt_output_used_as_input_fails_the_job(cluster, damaged_index, range_index, is_mapped):
    storage = cluster.storage
    records = make_records(100_000)
    write_records(storage, "early", records[:1])
    write_records(storage, "late", records[99_000:])
    old_jobs = [create_job(storage, part, "--ranges", 3, directory=f"input-{index}",
                           output=f"old-{index}")
                for index, part in enumerate((records[1:98_990], records[98_990:99_000]))]
    cluster.start(2)
    for old_job in old_jobs:
        cluster.run_job(old_job)
    damaged_job = old_jobs[damaged_index]
    path = f"{damaged_job.output}/{check_output(damaged_job)['ranges'][range_index]['path']}"
    content = storage.read_file(path)
    damage_range(damaged_job, range_index, "corrupt")
    if is_mapped:
        convert_to_release_1_0(damaged_job)

    job = Job(storage, records, ("early", "old-*", "late"))
    failed = cluster.run_job(job, expected_status=1)
    assert failed["error"]["code"] == "input_corrupt"
    assert failed["error"]["path"] == storage.get_url(damaged_job.output)
    assert (failed["reduces"]["attempts"] == 0) == is_mapped
    check_no_output(job)

    storage.write_file(path, content)
    cluster.run_job(job)
    check_output(job)
