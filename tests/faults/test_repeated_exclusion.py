"""--exclude-sorted holds for files that change during a job, and for a job that it is added to."""

import json

import numpy as np
import pytest

from support.checker import check_no_output, check_output, read_manifest
from support.depot_files import RECORDS_PER_FILE, DepotFiles
from support.gated_job import run_to_full_output
from support.inputs import read_input_list
from support.nightly import run_nightly
from support.records import Job, make_records

SORTED_RECORDS = make_records(RECORDS_PER_FILE, seed=101)
CORRECTED_RECORDS = np.vstack([SORTED_RECORDS[:-1], make_records(1, seed=103)])


@pytest.fixture
def files(cluster):
    """Returns three input files. The output `day` holds a fourth, which has been deleted."""
    files = DepotFiles(cluster, "raw.dat", file_count=0)
    files.write_file(7, SORTED_RECORDS)
    cluster.run_command("sort", "--workers", 1,
                        *Job(cluster.storage, SORTED_RECORDS, output="day").get_options())
    files.delete_file(7)
    for index in range(3):
        files.write_file(index)
    return files


def get_excluding_job(files, **options):
    return files.get_job("--exclude-sorted", files.storage.get_url("day"), **options)


def fail_with_ranges(cluster, job):
    run_to_full_output(cluster, job)
    cluster.workers[0].restart()


def start_until_seal(cluster, job):
    """Returns the job's id, and the gate that blocks the listing of its seal."""
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule("coordinator.seal_listing"))
    cluster.start(1)
    job_id = cluster.submit_job(job)
    coordinator.wait_for_fault("coordinator.seal_listing")
    return job_id, gate


def check_overlap_refusal(files, job):
    error = files.cluster.run_job(job, expected_status=2)["error"]
    assert f"input={files.get_url(1)}: has changed since output=" in error["message"]


@pytest.mark.parametrize("has_late_copy", [False, True])
def test_added_exclusion_names_its_skipped_and_removed_files(cluster, files, has_late_copy):
    fail_with_ranges(cluster, files.get_job())
    if has_late_copy:
        files.write_file(9, SORTED_RECORDS)
    job = get_excluding_job(files, without=[9])
    status = cluster.run_job(job)
    check_output(job)
    assert read_input_list(job)["skipped_files"] == (
        [{"url": files.get_url(9), "reason": "sorted"}] if has_late_copy else [])
    assert status["removed_sources"] == ([] if has_late_copy else [files.get_url(7)])
    assert status["reduces"]["reruns"] == 0


def test_seal_refuses_a_file_that_became_a_corrected_copy_of_equal_size(cluster, files):
    job_id, gate = start_until_seal(cluster, get_excluding_job(files))
    files.write_file(1, CORRECTED_RECORDS)
    gate.open()
    error = cluster.wait_for_job(job_id, expected_status=1)["error"]
    assert (error["code"], error["path"]) == ("input_changed", files.get_url(1))
    assert "has changed since output=" in error["message"]
    check_no_output(files.get_job())

    files.write_file(1)
    assert cluster.run_job(get_excluding_job(files))["job_id"] == job_id
    check_output(files.get_job())


def test_late_corrected_copy_does_not_stop_the_seal_of_a_resent_file(cluster, files):
    job = get_excluding_job(files)
    job_id, gate = start_until_seal(cluster, job)
    files.write_file(1)
    files.write_file(9, CORRECTED_RECORDS)
    gate.open()
    assert cluster.wait_for_job(job_id)["late_files"] == [files.get_url(9)]
    check_output(job)


def test_failed_job_refuses_a_file_that_became_a_corrected_copy_of_equal_size(cluster, files):
    fail_with_ranges(cluster, get_excluding_job(files))
    files.write_file(1, CORRECTED_RECORDS)
    check_overlap_refusal(files, get_excluding_job(files))
    check_no_output(files.get_job())


@pytest.mark.parametrize("state", ["running", "failed", "succeeded"])
def test_added_exclusion_that_refuses_a_file_of_the_job_is_refused(cluster, files, state):
    files.write_file(1, CORRECTED_RECORDS)
    if state == "running":
        start_until_seal(cluster, files.get_job())
    elif state == "failed":
        fail_with_ranges(cluster, files.get_job())
    else:
        cluster.start(1)
        cluster.run_job(files.get_job())
    result = cluster.run_command("submit", *cluster.get_coordinator_option(), "--json", "--detach",
                                 *get_excluding_job(files).get_options(), expected_status=2)
    assert ("has changed since output=" if state != "running" else "other exclusions") in (
        json.loads(result.stdout)["error"]["message"])


@pytest.mark.parametrize("state", ["running", "failed", "decided", "succeeded"])
def test_late_file_is_sorted_or_named_after_an_added_exclusion(cluster, files, state):
    """File 8 is new, and file 9 is a copy of the file that `day` holds."""
    job = get_excluding_job(files)
    if state == "running":
        _, gate = start_until_seal(cluster, files.get_job())
    elif state == "failed":
        fail_with_ranges(cluster, files.get_job())
    elif state == "decided":
        gate = cluster.create_gate()
        coordinator = cluster.start_coordinator(faults=gate.make_rule("publish.start"))
        cluster.submit_job(files.get_job())
    else:
        cluster.start(1)
        cluster.run_job(files.get_job())
    files.write_file(8)
    files.write_file(9, SORTED_RECORDS)
    if state == "decided":
        cluster.start(1)
        coordinator.wait_for_fault("publish.start")
    job_id = cluster.submit_job(job)
    if state in ("running", "decided"):
        gate.open()
    late_urls = cluster.wait_for_job(job_id)["late_files"]
    if state == "failed":
        job = get_excluding_job(files, without=[9])
        assert late_urls == []
        assert read_input_list(job)["skipped_files"] == [
            {"url": files.get_url(9), "reason": "sorted"}]
    elif state == "succeeded":
        assert late_urls == [files.get_url(8)]
    else:
        assert late_urls == read_manifest(job)["late_files"] == [files.get_url(8), files.get_url(9)]
    check_output(job)


@pytest.mark.parametrize("state", ["running", "failed"])
def test_bad_file_that_is_repaired_during_its_job_is_named_and_sorted_later(cluster, files, state):
    """The repair follows the last submission, which would have taken the file."""
    files.truncate_file(1)
    job = files.get_job("--max-bad-files", 1, without=[1])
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
        run_to_full_output(cluster, files.get_job("--max-bad-files", 1)).job_id)
    cluster.workers[0].restart()
    files.write_file(1)
    job = files.get_job("--max-bad-files", 1)
    status = cluster.run_job(job)
    assert status["job_id"] == failed["job_id"]
    assert status["omitted_files"] == check_output(job)["omitted_files"] == []
    assert status["maps"]["attempts"] == status["maps"]["total"] > failed["maps"]["attempts"]
    assert f"retained_maps={failed['maps']['total']} dropped_maps=0" in cluster.read_logs()
    assert status["reduces"]["attempts"] == failed["reduces"]["attempts"] + files.range_count
    assert status["maps"]["reruns"] == status["reduces"]["reruns"] == 0

    run_nightly(cluster, job)
    assert cluster.storage.list_files(f"{job.output}-late-1") == []


def test_only_the_submission_reads_files_for_the_comparison(cluster, files):
    """The listings of the seal and the commit know the digests, also after a restart."""
    files.write_file(9, SORTED_RECORDS)
    job = get_excluding_job(files, without=[9])
    coordinator = cluster.start_coordinator(faults="input.read=sleep:0")
    job_id = cluster.submit_job(job)
    submission_read_count = coordinator.count_faults("input.read")
    coordinator.restart("input.read=sleep:0")
    cluster.start(1)
    assert cluster.wait_for_job(job_id)["late_files"] == []
    check_output(job)
    # The seal's listing checks the framing of up to 16 files.
    assert coordinator.count_faults("input.read") - submission_read_count == len(files.records) - 1
