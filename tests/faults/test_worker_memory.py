"""A worker's memory limit, where cuts, samples or a decoder's window are large."""

import os

import numpy as np
import pytest

from support.compressors import compress_zstd
from support.records import Job, create_job, make_random_records, make_records

MIB = 2**20
RSS_OVERHEAD_BYTES = 32 * MIB


def test_memory_limit_holds_with_many_ranges_and_a_long_key(cluster):
    gate = cluster.create_gate()
    workers = cluster.start(2, faults=gate.make_rule("reduce.start", 20))
    job_id = cluster.submit_job(create_job(cluster.storage, make_random_records(400_000, 256),
                                           "--ranges", 20_000, key="0:256", file_count=1))
    cluster.wait_for_status(job_id, lambda _: cluster.count_faults("reduce.start", "block"))
    peak_bytes = max(worker.get_peak_rss_bytes() for worker in workers)
    assert peak_bytes <= 16 * MIB + RSS_OVERHEAD_BYTES


def test_memory_limit_holds_on_the_holder_of_every_run_during_rebalancing(cluster):
    records = make_random_records(5_000_000)
    records[:, :4] = np.arange(len(records), dtype=">u4").view(np.uint8).reshape(-1, 4)
    cluster.storage.write_file("input/a.dat.zst", compress_zstd(records.tobytes()))
    workers = cluster.start(32)
    cluster.run_job(Job(cluster.storage, records, key="0:64", options=("--ranges", 500)))
    peak_bytes = max(worker.get_peak_rss_bytes() for worker in workers)
    assert peak_bytes <= 16 * MIB + RSS_OVERHEAD_BYTES


def test_window_of_a_sampled_stream_replaces_pages_of_the_arena(cluster):
    records = np.zeros((100_000, 4096), np.uint8)
    records[:, :10] = make_random_records(len(records), 10)
    cluster.storage.write_file("input/a.dat.zst", compress_zstd(records.tobytes(), "--long=24"))
    gate = cluster.create_gate()
    gate.open()
    [worker] = cluster.start(1, memory="64MiB", faults=gate.make_rule("map.start"))
    # The first job makes the worker's arena resident.
    cluster.run_job(create_job(cluster.storage, make_random_records(1_000_000), key="0:10",
                               directory="first", output="first-output"))
    peak_bytes = worker.get_peak_rss_bytes()
    gate.close()
    job_id = cluster.submit_job(Job(cluster.storage, records, key="0:10"))
    cluster.wait_for_status(job_id, lambda status: status["phase"] not in ("plan", "sample"))
    # The sample has 12 MiB.
    assert worker.get_peak_rss_bytes() <= peak_bytes + 6 * MIB


@pytest.mark.large
def test_memory_limit_holds_while_streams_with_a_large_window_are_sampled(cluster):
    for index in range(2):
        for directory, record_count, record_size, options in (
                ("first", 4_000_000, 100, ()), ("input", 400_000, 4096, ("--long=27",))):
            records = np.zeros((record_count, record_size), np.uint8)
            records[:, :10] = make_random_records(record_count, 10, seed=index)
            cluster.storage.write_file(f"{directory}/{index}.dat.zst",
                                       compress_zstd(records.tobytes(), *options))
    [worker] = cluster.start(1, memory="256MiB")
    # The first job makes the worker's arena resident.
    cluster.run_job(Job(cluster.storage, make_records(1), ("first",), "first-output", "0:10"))
    assert worker.get_peak_rss_bytes() <= 256 * MIB + RSS_OVERHEAD_BYTES
    job_id = cluster.submit_job(Job(cluster.storage, records, key="0:10",
                                    options=("--compression", "zstd")))
    cluster.wait_for_status(job_id, lambda status: status["phase"] not in ("plan", "sample"))
    assert worker.get_peak_rss_bytes() <= 256 * MIB + RSS_OVERHEAD_BYTES


@pytest.mark.large
def test_memory_limit_holds_with_many_long_paths(cluster, storage):
    workers = cluster.start(2)
    for day in (1, 2):
        records = make_random_records(60_000, seed=day)
        directory = storage.root.joinpath(f"scans/{day}", *["d" * 200] * 19)
        directory.mkdir(parents=True)
        for index, record in enumerate(records):
            (directory / f"{index:06}.dat").write_bytes(record.tobytes())
        cluster.run_command("dataset", "sync", *cluster.get_coordinator_option(), "--key", "0:10",
                            "--input", storage.get_url("scans/{partition}"),
                            "--output", storage.get_url("sorted"), "--partition", day)
    assert max(worker.get_peak_rss_bytes() for worker in workers) <= 16 * MIB + RSS_OVERHEAD_BYTES


@pytest.mark.large
@pytest.mark.parametrize(("range_count", "is_presorted"), [(50_000, False), (100_000, True)])
def test_memory_limit_holds_with_many_ranges_and_uncached_runs(cluster, range_count, is_presorted):
    gate = cluster.create_gate()
    workers = cluster.start(2, faults=gate.make_rule("reduce.start", 20))
    records = make_random_records(1_200_000, 256)
    if is_presorted:
        records[:, 0] = ord("a")
        records[:, 1:5] = np.arange(len(records), dtype=">u4").view(np.uint8).reshape(-1, 4)
    job = create_job(cluster.storage, records, "--ranges", range_count, key="0:256",
                     **({"file_count": 1} if is_presorted else {}))
    cluster.run_job(job.replace(options=(*job.options, "--prepare")))
    for path in (path for worker in workers for path in worker.list_run_files()):
        with open(path, "rb") as file:
            os.fdatasync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    job_id = cluster.submit_job(job)
    cluster.wait_for_status(job_id, lambda _: cluster.count_faults("reduce.start", "block"))
    assert max(worker.get_peak_rss_bytes() for worker in workers) <= 16 * MIB + RSS_OVERHEAD_BYTES
