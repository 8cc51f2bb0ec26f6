"""An unfinished `sort` is repeated with a --memory that is too low for its plan."""

import json
import shutil

import pytest

from support.checker import check_output
from support.compressors import compress_zstd
from support.records import Job, create_job, make_records

NO_MAP = "map.start=eio"


def allow_reduces(reduce_count):
    """Returns a fault rule that fails the job if it needs more reduces."""
    return f"reduce.start=eio@{reduce_count + 1}+"


def run_sort(cluster, job, memory, *faults, expected_status=0):
    process = cluster.start_process("sort", *job.get_options(), "--workers", 1, "--threads", 1,
                                    "--memory", memory, "--json", faults=",".join(faults))
    assert process.wait_for_exit() == expected_status, process.read_log()
    return json.loads(process.stdout_path.read_text())


def write_some_ranges(cluster, job, range_count, memory="256MiB"):
    status = run_sort(cluster, job, memory, f"output.create=enospc@{range_count + 1}+",
                      expected_status=1)
    assert status["error"]["code"] == "output_unwritable"
    return status


@pytest.mark.parametrize("compression", ["none", "zstd"])
def test_ranges_are_kept_if_they_fit(cluster, compression):
    job = create_job(cluster.storage, make_records(100_000), "--ranges", 8, "--compression",
                     compression)
    write_some_ranges(cluster, job, 6)
    write_some_ranges(cluster, job, 0, "64MiB")
    run_sort(cluster, job, "16MiB", NO_MAP, allow_reduces(2))
    check_output(job)


def test_lost_runs_are_mapped_with_less_memory(cluster, tmp_path):
    job = create_job(cluster.storage, make_records(400_000), "--ranges", 8, "--scratch",
                     tmp_path / "runs")
    map_count = write_some_ranges(cluster, job, 6)["maps"]["attempts"]
    shutil.rmtree(tmp_path / "runs")
    assert run_sort(cluster, job, "16MiB", allow_reduces(2))["maps"]["attempts"] > map_count
    check_output(job)


def test_runs_are_kept_if_the_ranges_do_not_fit(cluster):
    job = create_job(cluster.storage, make_records(400_000), "--ranges", 2)
    write_some_ranges(cluster, job, 1)
    run_sort(cluster, job, "16MiB", NO_MAP, allow_reduces(2))
    check_output(job)


def test_job_that_failed_in_its_maps_continues(cluster):
    job = create_job(cluster.storage, make_records(400_000))
    status = run_sort(cluster, job, "256MiB", "map.start=eio@2+", expected_status=1)
    assert status["maps"]["completed"] == 1
    run_sort(cluster, job, "16MiB")
    check_output(job)


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_impossible_plan_discards_no_range(cluster, storage):
    job = create_job(storage, make_records(100_000), "--ranges", 2)
    write_some_ranges(cluster, job, 1)
    assert run_sort(cluster, job, "16MiB", expected_status=1)["error"]["code"] == "plan_impossible"
    run_sort(cluster, job, "256MiB", NO_MAP, allow_reduces(1))
    check_output(job)


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_ranges_can_be_raised_as_an_impossible_plan_advises(cluster, storage):
    job = create_job(storage, make_records(100_000), "--ranges", 2)
    write_some_ranges(cluster, job, 1)
    assert "use at least" in run_sort(cluster, job, "16MiB", expected_status=1)["error"]["message"]
    job = job.replace(options=("--ranges", 100))
    run_sort(cluster, job, "16MiB", NO_MAP)
    check_output(job)


def test_too_little_memory_for_the_window_of_a_lost_run_discards_no_range(cluster, tmp_path):
    records = make_records(300_000)
    cluster.storage.write_file("input/a.dat.zst", compress_zstd(records.tobytes(), "--long=25"))
    job = Job(cluster.storage, records, options=("--ranges", 20, "--scratch", tmp_path / "runs"))
    write_some_ranges(cluster, job, 18)
    shutil.rmtree(tmp_path / "runs")
    assert run_sort(cluster, job, "16MiB", expected_status=1)["error"]["code"] == "plan_impossible"
    run_sort(cluster, job, "256MiB", allow_reduces(4))
    check_output(job)
