"""Descriptors, connections, memory and counters when runs, slices or bytes are many.

One-byte records give the most runs for the least data, since sort entries fill the memory.
"""

import mmap
import resource
import shutil
import tempfile
from pathlib import Path

import numpy as np
import pytest

from support.checker import read_manifest
from support.records import Job, create_job, make_random_records, read_records

MIB = 2**20
RSS_LIMIT_BYTES = (16 + 32) * MIB
SMALL_INPUT_BYTES = 600_000
LARGE_INPUT_BYTES = 100_000_000


def create_byte_job(storage, size_bytes, *options):
    return create_job(storage, make_random_records(size_bytes, 1), *options, key="0:1",
                      directory=f"input-{size_bytes}", output=f"output-{size_bytes}")


def check_byte_output(job):
    paths = [f"{job.output}/{entry['path']}" for entry in read_manifest(job)["ranges"]]
    assert np.array_equal(read_records(job.storage, paths, 1).ravel(),
                          np.sort(job.records.ravel(), kind="stable"))


def sort_bytes(cluster, size_bytes, *options):
    job = create_byte_job(cluster.storage, size_bytes, *options)
    status = cluster.run_job(job)
    check_byte_output(job)
    assert cluster.list_events(status["job_id"], "task_failed") == []
    return status


@pytest.mark.parametrize(("size_bytes", "min_run_count"), [
    (LARGE_INPUT_BYTES, 257), pytest.param(340_000_000, 1000, marks=pytest.mark.large)])
def test_more_runs_than_file_descriptors(cluster, size_bytes, min_run_count):
    cluster.prefix = ("prlimit", "--nofile=256")
    cluster.start(1)
    assert sort_bytes(cluster, size_bytes)["maps"]["total"] >= min_run_count
    assert "Too many open files" not in cluster.read_logs()


def test_runs_survive_an_inventory_without_free_file_descriptors(cluster):
    job = create_byte_job(cluster.storage, SMALL_INPUT_BYTES)
    [worker] = cluster.start(1, faults="map.start=sleep:0")
    map_count = cluster.run_job(job.replace(options=("--prepare",)))["maps"]["total"]
    limits = resource.prlimit(worker.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(worker.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    job_id = cluster.submit_job(job)
    worker.wait_for_log("inventory_incomplete .*EMFILE")
    resource.prlimit(worker.pid, resource.RLIMIT_NOFILE, limits)
    cluster.wait_for_job(job_id)
    check_byte_output(job)
    assert worker.count_faults("map.start") == map_count


def test_more_local_workers_than_file_descriptors_are_refused(cluster):
    cluster.prefix = ("prlimit", "--nofile=256")
    result = cluster.run_command("cluster", "--directory", cluster.directory / "local", "--workers",
                                 256, "--listen", "127.0.0.1:0", expected_status=2)
    assert "open-file limit" in result.stderr


def test_memory_bound_holds_with_100_times_the_runs(cluster):
    [worker] = cluster.start(1)
    run_counts = [sort_bytes(cluster, size_bytes)["maps"]["total"]
                  for size_bytes in (SMALL_INPUT_BYTES, LARGE_INPUT_BYTES)]
    assert run_counts[1] >= 100 * run_counts[0]
    assert worker.get_peak_rss_bytes() <= RSS_LIMIT_BYTES


def test_memory_bound_holds_for_consecutive_jobs_on_tmpfs(cluster):
    job = create_job(cluster.storage, make_random_records(2_000_000), "--ranges", 4, key="0:10")
    directory = Path(cluster.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    if shutil.disk_usage(directory).free < 3 * job.records.size:
        pytest.skip("/dev/shm is too small")
    [worker] = cluster.start(1, memory="64MiB", scratch_directory=directory / "scratch")
    for index in range(5):
        options = job.get_options()
        options[options.index("--output") + 1] = directory / f"output-{index}"
        assert cluster.run_client("submit", *options)["state"] == "succeeded"
        shutil.rmtree(directory / f"output-{index}")
    # A large cluster with uncached runs takes 20 MiB more, for connections and the read cache.
    assert worker.get_peak_rss_bytes() <= (64 + 32 - 20) * MIB


@pytest.mark.parametrize("file_count", [40_000, pytest.param(200_000, marks=pytest.mark.large)])
def test_memory_bound_holds_with_many_files_and_threads(cluster, file_count):
    records = make_random_records(file_count)
    # Deleting this many files from a disk can stall it, and other tests, for minutes.
    memory_path = Path(cluster.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    if shutil.disk_usage(memory_path).free >= 2 * len(records) * mmap.PAGESIZE:
        (cluster.storage.root / "input").symlink_to(memory_path)
    directory = cluster.storage.root / "input" / ("depot" * 50) / ("day" * 80) / ("hour" * 60)
    directory.mkdir(parents=True)
    for index, record in enumerate(records):
        (directory / f"scans-{index:06}.dat").write_bytes(record.tobytes())
    job = Job(cluster.storage, records, key="0:10")
    [worker] = cluster.start(1, memory="64MiB", threads=8)
    # Makes the whole arena resident.
    cluster.run_job(create_job(cluster.storage, make_random_records(1_000_000, seed=2), key="0:10",
                               directory="large-input", output="large-output"))
    assert cluster.run_job(job)["input_bytes"] == records.size
    assert worker.get_peak_rss_bytes() <= (64 + 32) * MIB


def test_connection_count_scales_with_peers(cluster):
    workers = cluster.start(3, proxied=True)
    status = sort_bytes(cluster, 40_000_000, "--ranges", 1000)
    assert status["maps"]["total"] * status["reduces"]["total"] > 100_000
    for worker in workers:
        assert 0 < worker.fetch_proxy.connection_count <= 8 * len(workers)


@pytest.mark.large
def test_coordinator_memory_does_not_grow_with_the_slice_count(cluster):
    job = create_byte_job(cluster.storage, 340_000_000, "--ranges", 10_000)
    coordinator = cluster.start_coordinator()

    def measure_job(memory):
        """Returns the slice count and the coordinator's peak RSS. Less memory gives more maps."""
        workers = cluster.start(8, memory=memory)
        job_id = cluster.submit_job(job)
        cluster.wait_for_status(job_id, lambda status: status["phase"] == "reduce")
        status = cluster.wait_for_job(job_id)
        check_byte_output(job)
        peak_rss_bytes = coordinator.get_peak_rss_bytes()
        for process in (coordinator, *workers):
            process.kill()
        for directory in ("state", job.output):
            cluster.storage.delete_directory(directory)
        coordinator.start()
        return status["maps"]["total"] * status["reduces"]["total"], peak_rss_bytes

    reference_slice_count, reference_rss_bytes = measure_job("256MiB")
    slice_count, rss_bytes = measure_job("16MiB")
    assert slice_count >= max(10**7, 10 * reference_slice_count)
    # A table of slice sizes would take at least 4 bytes for each.
    assert rss_bytes - reference_rss_bytes < 4 * (slice_count - reference_slice_count)


@pytest.mark.large
def test_file_and_range_above_4_gib(cluster):
    block_record_count, block_count, words_per_record = 2**14, 66, 512

    def make_block(block_index):
        """Returns sorted 4 KiB records in which no 8-byte word occurs twice."""
        word_count = block_record_count * words_per_record
        return np.arange(block_index * word_count, (block_index + 1) * word_count,
                         dtype="<u8").reshape(-1, words_per_record).view(np.uint8)

    with open(cluster.storage.root / "input", "wb") as file:
        for block_index in reversed(range(block_count)):
            file.write(make_block(block_index)[::-1].tobytes())
    job = Job(cluster.storage, make_block(0), key="0:8:uint-le", options=("--ranges", 1))
    cluster.start(4, memory="256MiB")
    status = cluster.run_job(job)
    [entry] = read_manifest(job)["ranges"]
    assert status["input_bytes"] == entry["size_bytes"] == block_count * job.records.size > 2**32
    assert entry["record_count"] == block_count * block_record_count
    with open(cluster.storage.root / "output" / entry["path"], "rb") as file:
        assert all(file.read(job.records.size) == make_block(block_index).tobytes()
                   for block_index in range(block_count))
        assert file.read(1) == b""
