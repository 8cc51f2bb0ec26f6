"""The `verify` and `generate` commands, in the client and on workers."""

import json
import zlib

import pytest

from support.checker import compute_checksum
from support.outputs import (DAMAGES, damage_range, get_output_url, make_skewed_records,
                             publish_records)
from support.records import write_records

pytestmark = pytest.mark.all_storages


@pytest.fixture(params=["client", "workers"])
def run_verify(request, cluster):
    """A function that verifies the output of a job and returns the report."""
    options = []
    if request.param == "workers":
        cluster.start(2)
        options = cluster.get_coordinator_option()
    return lambda job, *arguments, expected_status=0: json.loads(cluster.run_command(
        "verify", get_output_url(job), "--json", *options, *arguments,
        expected_status=expected_status).stdout)


def test_reports_checksums_of_correct_output(cluster, run_verify):
    job = publish_records(cluster, make_skewed_records())
    report = run_verify(job)
    assert report["ok"] and report["problems"] == []
    assert report["record_count"] == report["input_record_count"] == len(job.records)
    assert report["checksum"] == f"{compute_checksum(job.records.tobytes(), 100):016x}"
    assert report["valsort_checksum"] == f"{sum(map(zlib.crc32, job.records)):x}"


def test_output_in_a_subdirectory_does_not_fail_the_enclosing_one(cluster, run_verify):
    job = publish_records(cluster, make_skewed_records(100))
    publish_records(cluster, job.records, output="output/corrected")
    assert run_verify(job)["ok"]


@pytest.mark.parametrize("name", ["new.dat", "directory/new.dat", "upload.dat.tmp"])
def test_names_a_file_of_the_input_that_was_not_sorted(cluster, storage, run_verify, name):
    job = publish_records(cluster, make_skewed_records(100))
    for flag_name in ("_SUCCESS", "scans.dat.done", "idle.dat"):
        storage.write_file(f"input/{flag_name}", b"")
    assert run_verify(job)["ok"]
    storage.write_file(f"input/{name}", bytes(range(100)))
    [problem] = run_verify(job, expected_status=1)["problems"]
    assert storage.get_url(f"input/{name}") in problem
    assert run_verify(job, "--output-only")["ok"]


def test_names_each_damaged_file(cluster, run_verify):
    job = publish_records(cluster, make_skewed_records(hot_fraction=0))
    expected_problems = [(damage_range(job, index, damage), cause)
                         for index, (damage, cause) in enumerate(DAMAGES)]
    report = run_verify(job, expected_status=1)
    assert not report["ok"]
    for url, cause in expected_problems:
        assert any(url in problem and cause in problem for problem in report["problems"])


def test_compares_with_moved_or_changed_input(cluster, storage, run_verify):
    job = publish_records(cluster, make_skewed_records())
    storage.delete_directory("input")
    assert "--input" in run_verify(job, expected_status=1)["problems"][0]

    write_records(storage, "archive", job.records, file_count=3)
    assert run_verify(job, "--input", storage.get_url("archive"))["ok"]

    job.records[17, 50] ^= 1
    write_records(storage, "input", job.records)
    (problem,) = run_verify(job, expected_status=1)["problems"]
    assert "but the input has" in problem


def test_output_only_needs_no_input_and_still_finds_damage(cluster, storage, run_verify):
    job = publish_records(cluster, make_skewed_records())
    storage.delete_directory("input")
    report = run_verify(job, "--output-only")
    assert report["ok"] and report["record_count"] == len(job.records)
    assert report["input_record_count"] is None
    run_verify(job, "--output-only", "--input", storage.get_url("output"), expected_status=2)
    url = damage_range(job, 2, "corrupt")
    [problem] = run_verify(job, "--output-only", expected_status=1)["problems"]
    assert url in problem


def test_file_that_several_tasks_scan_is_verified(cluster, run_verify):
    assert run_verify(publish_records(cluster, make_skewed_records(400_000), range_count=2),
                      "--output-only")["ok"]


def test_workers_generate_the_same_files_as_the_client(cluster, storage):
    def generate_files(directory, *options):
        cluster.run_command("generate", "--output", storage.get_url(directory), "--size", "20MB",
                            *options)
        return [storage.read_file(path) for path in storage.list_files(directory)]

    cluster.start(2)
    files = generate_files("client")
    assert sum(map(len, files)) == 20_000_000
    assert generate_files("workers", *cluster.get_coordinator_option()) == files
    assert generate_files("reseeded", "--seed", 1) != files
