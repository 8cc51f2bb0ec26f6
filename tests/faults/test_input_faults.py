"""Input that becomes unreadable, changes, arrives or is repaired while a job runs."""

import json
import os

import jsonschema
import pytest

from support.checker import check_no_output, check_output, read_manifest
from support.cluster import REPOSITORY
from support.depot_files import DepotFiles
from support.gated_job import RECORD_COUNT, GatedJob, run_to_full_output
from support.inputs import InputTree
from support.nightly import run_nightly
from support.outputs import convert_to_release_1_0, damage_range
from support.reader_warnings import list_warnings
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


# A standalone output reports each file that arrives between its seal and its commit.


@pytest.mark.usefixtures("storage_environment")
@pytest.mark.parametrize("policy", ["skip", "refuse"])
def test_upload_that_is_empty_at_the_commit_gives_a_warning(cluster, policy):
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule("coordinator.late_files"))
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")
    job = tree.create_job(["in"], "night", options=["--duplicate-files", policy])
    cluster.submit_job(job)
    coordinator.wait_for_fault("coordinator.late_files", "block")
    paths = ["in/b.dat", "in/c.dat", "in/d.dat.gz"]
    for path in paths:
        tree.write_records(path, tree.records["in/a.dat"][:0])
    gate.open()
    tree.submit(job, expected_status=0)
    tree.write_files(*paths)
    manifest = read_manifest(job)
    jsonschema.validate(manifest,
                        json.loads((REPOSITORY / "docs/manifest.schema.json").read_text()))
    assert [file["url"] for file in manifest["late_file_details"]] == list(map(tree.get_url, paths))
    [warning] = list_warnings(cluster, tree.get_url("night"))
    assert tree.get_url("in/b.dat") in warning
    tree.sort(["night"], "month", ["in/a.dat"])
    assert len(list_warnings(cluster, tree.get_url("month"))) == 1


def start_until_reduce(cluster, job):
    """Returns the job's id, and the gate that blocks its reduces."""
    gate = cluster.create_gate()
    cluster.start(1, faults=gate.make_rule("reduce.start"))
    job_id = cluster.submit_job(job)
    cluster.workers[0].wait_for_fault("reduce.start")
    return job_id, gate


def correct_in_place(path):
    attributes = path.stat()
    with path.open("r+b") as file:
        file.seek(3000)
        file.write(b"correction")
    os.utime(path, ns=(attributes.st_atime_ns, attributes.st_mtime_ns))


@pytest.mark.usefixtures("storage_environment")
@pytest.mark.parametrize("is_rewritten", [False, True])
def test_renamed_sealed_file_is_late_only_if_it_is_rewritten(cluster, is_rewritten):
    """A rename and a rewrite give what a new file with a reused inode has, on any file system."""
    tree = InputTree(cluster)
    tree.write_files("in/a.dat", "in/b.dat")
    job = tree.create_job(["in"], paths=["in/a.dat", "in/b.dat"])
    job_id, gate = start_until_reduce(cluster, job)
    path = (tree.storage.root / "in/a.dat").rename(tree.storage.root / "in/c.dat")
    if is_rewritten:
        correct_in_place(path)
    gate.open()
    assert cluster.wait_for_job(job_id)["late_files"] == ([str(path)] if is_rewritten else [])
    check_output(job)


# A bad file that is repaired while its job runs or is failed.


@pytest.fixture
def files(cluster):
    return DepotFiles(cluster, "raw.dat", file_count=3)


def get_job(files, **options):
    return files.get_job("--max-bad-files", 1, **options).replace(output="sorted/night")


def start_until_seal(cluster, job):
    """Returns the job's id, and the gate that blocks the listing of its seal."""
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule("coordinator.seal_listing"))
    cluster.start(1)
    job_id = cluster.submit_job(job)
    coordinator.wait_for_fault("coordinator.seal_listing")
    return job_id, gate


@pytest.mark.parametrize("state", ["running", "failed"])
def test_bad_file_that_is_repaired_during_its_job_is_named_and_sorted_later(cluster, files, state):
    """The repair follows the last submission, which would have taken the file."""
    files.truncate_file(1)
    job = get_job(files, without=[1])
    if state == "running":
        job_id, gate = start_until_seal(cluster, job)
    else:
        job_id = run_to_full_output(cluster, job).job_id
        gate = cluster.create_gate()
        cluster.workers[0].restart(gate.make_rule("reduce.start"))
        assert cluster.submit_job(job) == job_id
        cluster.workers[0].wait_for_fault("reduce.start", "block:" + str(gate.path))
    files.write_file(1)
    gate.open()
    status = cluster.wait_for_job(job_id)
    check_output(job)
    assert status["reduces"]["reruns"] == 0
    for document in (status, read_manifest(job)):
        assert [entry["url"] for entry in document["omitted_files"]] == [files.get_url(1)]

    run_nightly(cluster, job)
    check_output(Job(cluster.storage, files.records[1], output=f"{job.output}-late-1"))


def test_bad_file_that_is_repaired_while_its_job_is_failed_costs_no_other_map(cluster, files):
    """The file changes every range, so the two accepted ones cannot stay."""
    files.truncate_file(1)
    failed = cluster.get_status(
        run_to_full_output(cluster, get_job(files)).job_id)
    cluster.workers[0].restart()
    files.write_file(1)
    job = get_job(files)
    status = cluster.run_job(job)
    assert status["job_id"] == failed["job_id"]
    assert status["omitted_files"] == check_output(job)["omitted_files"] == []
    assert status["maps"]["attempts"] == status["maps"]["total"] > failed["maps"]["attempts"]
    assert f"retained_maps={failed['maps']['total']} dropped_maps=0" in cluster.read_logs()
    assert status["reduces"]["attempts"] == failed["reduces"]["attempts"] + files.range_count
    assert status["maps"]["reruns"] == status["reduces"]["reruns"] == 0

    run_nightly(cluster, job)
    assert cluster.storage.list_files(f"{job.output}-late-1") == []
