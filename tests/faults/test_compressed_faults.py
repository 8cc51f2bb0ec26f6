"""Jobs with compressed input under lost workers, takeovers and changing files."""

import gzip

import pytest

from support.checker import read_manifest
from support.compressors import (COMPRESSORS, compress_gzip, compress_zstd,
                                 create_compressed_job, make_compressible_records)
from support.gated_job import RANGE_COUNT, RECORD_COUNT, SLOTS_PER_WORKER, GatedJob
from support.process import wait_until
from support.records import Job

MEASURE_TRACE_RULE = "measure.start=sleep:0"


def create_gated_job(cluster, names, *gate_options):
    job = create_compressed_job(cluster.storage, make_compressible_records(RECORD_COUNT), names,
                                "--ranges", RANGE_COUNT)
    return GatedJob(cluster, *gate_options, job=job)


def count_measurements(cluster):
    return cluster.count_faults("measure.start", "sleep:0")


def pad_gzip(content, size_bytes):
    """Returns a member of `size_bytes`, with a file name of the necessary length."""
    member = gzip.compress(content, compresslevel=1)
    name = b"x" * (size_bytes - len(member) - 1)
    assert name
    return member[:3] + b"\x08" + member[4:10] + name + b"\0" + member[10:]


@pytest.mark.all_storages
def test_lost_maps_are_rerun_without_another_measurement(cluster):
    gated_job = create_gated_job(cluster, list(COMPRESSORS))
    workers = gated_job.add_workers(3, faults=MEASURE_TRACE_RULE)
    gated_job.run_to_gate()
    measurement_count = count_measurements(cluster)
    lost_count = gated_job.count_runs(workers[:1])
    workers[0].destroy()
    assert gated_job.run_to_success()["maps"]["reruns"] >= lost_count
    assert count_measurements(cluster) == measurement_count


def test_a_restarted_coordinator_keeps_finished_and_running_measurements(cluster):
    gated_job = create_gated_job(cluster, ["gzip.gz"] * 4, "measure.start")
    [worker] = gated_job.add_workers(1, faults=MEASURE_TRACE_RULE)
    gated_job.run_to_gate()
    # A reply waits for the log, and so for the record of the first measurement.
    gated_job.submit()
    cluster.coordinators[0].kill()
    cluster.coordinators[0].start()
    cluster.wait_for_workers()
    gated_job.run_to_success()
    assert worker.count_faults("measure.start", "block") >= 2
    assert count_measurements(cluster) == 4


def test_a_measurement_of_a_lost_worker_is_repeated(cluster):
    gated_job = create_gated_job(cluster, ["gzip.gz"] * 4, "measure.start", 1)
    workers = gated_job.add_workers(2)
    gated_job.run_to_gate()
    workers[0].destroy()
    gated_job.run_to_success()


def test_finished_runs_are_kept_when_a_file_has_more_frames_than_it_states(cluster):
    gated_job = create_gated_job(cluster, ["zstd.zst"] * 8, "map.start", 3)
    content = gated_job.job.records[RECORD_COUNT // 2:RECORD_COUNT * 5 // 8].tobytes()
    cluster.storage.write_file("input/0004-zstd.zst",
                               compress_zstd(content[:-700]) + compress_zstd(content[-700:]))
    gated_job.add_workers(1)
    gated_job.submit()
    gated_job.wait_for_status(lambda status: status["maps"]["completed"] == 2)
    status = gated_job.run_to_success()
    assert len(gated_job.list_events("size_misstated")) == 1
    assert status["maps"]["reruns"] == 0
    # Only the maps that were running start again.
    assert gated_job.count_starts("map") <= status["maps"]["total"] + SLOTS_PER_WORKER


@pytest.mark.parametrize("is_changed", [False, True], ids=["resent", "changed"])
def test_a_file_of_equal_compressed_size_is_compared_after_its_maps(cluster, is_changed):
    records = make_compressible_records(RECORD_COUNT)
    size_bytes = len(compress_gzip(records.tobytes())) * 11 // 10
    cluster.storage.write_file("input/a.gz", pad_gzip(records.tobytes(), size_bytes))
    gated_job = GatedJob(cluster, job=Job(cluster.storage, records,
                                          options=("--ranges", RANGE_COUNT)))
    gated_job.add_workers(2, faults="digest.start=sleep:0")
    gated_job.run_to_gate()
    content = records.tobytes() + (bytes(100) if is_changed else b"")
    cluster.storage.write_file("input/a.gz", pad_gzip(content, size_bytes))
    gated_job.run_to_success()
    assert cluster.count_faults("digest.start") > 0
    assert read_manifest(gated_job.job)["changed_files"] == (
        [cluster.storage.get_url("input/a.gz")] if is_changed else [])


@pytest.mark.parametrize("keeps_size", [True, False])
def test_a_file_that_changes_after_its_measurement_is_measured_again(cluster, keeps_size):
    records = make_compressible_records(RECORD_COUNT)
    size_bytes = len(compress_gzip(records.tobytes())) * 11 // 10
    cluster.storage.write_file("input/a.gz", pad_gzip(records[:-7].tobytes(), size_bytes))
    gated_job = GatedJob(cluster, "map.start", 1,
                         Job(cluster.storage, records, options=("--ranges", RANGE_COUNT)))
    [worker] = gated_job.add_workers(1)
    gated_job.submit()
    wait_until(lambda: worker.count_faults("map.start", "block") > 0, "a map is blocked")
    cluster.storage.write_file(
        "input/a.gz", pad_gzip(records.tobytes(), size_bytes + (0 if keeps_size else 1)))
    if not keeps_size:
        assert gated_job.run_to_failure()["code"] == "input_changed"
        gated_job.submit()
    gated_job.run_to_success()
    assert len(gated_job.list_events("size_misstated")) == keeps_size


def test_a_replacement_that_does_not_decompress_as_measured_counts_as_changed(cluster):
    """Other member boundaries give the same failure, unless another task fails first."""
    gated_job = create_gated_job(cluster, ["gzip.gz"])
    workers = gated_job.add_workers(2)
    gated_job.run_to_gate()
    path = "input/0000-gzip.gz"
    content = cluster.storage.read_file(path)
    cluster.storage.write_file(path, bytes(2) + content[2:])
    workers[0].destroy()
    assert gated_job.run_to_failure()["code"] == "input_changed"
    cluster.storage.write_file(path, pad_gzip(gated_job.job.records.tobytes(), 2 * len(content)))
    gated_job.submit()
    gated_job.run_to_success()


@pytest.mark.parametrize("content", [b"", bytes(100)], ids=["resent", "changed"])
def test_an_empty_file_of_equal_compressed_size_is_read_again(cluster, content):
    gated_job = create_gated_job(cluster, ["gzip.gz"] * 2)
    cluster.storage.write_file("input/empty.gz", pad_gzip(b"", 60))
    gated_job.add_workers(2)
    gated_job.run_to_gate()
    cluster.storage.write_file("input/empty.gz", pad_gzip(content, 60))
    gated_job.run_to_success()
    assert read_manifest(gated_job.job)["changed_files"] == (
        [cluster.storage.get_url("input/empty.gz")] if content else [])
    cluster.run_job(gated_job.job, expected_status=2 if content else 0)
