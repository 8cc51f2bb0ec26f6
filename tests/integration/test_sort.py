"""Fault-free jobs. check_output() compares every output byte with a stable NumPy sort."""

import numpy as np
import pytest

from support.checker import check_output
from support.records import (Job, create_job, encode_integers, make_random_records, make_records,
                             write_records)

MIB = 2**20
INTEGER_TYPES = ("uint-be", "uint-le", "int-be", "int-le")


def run_and_check(cluster, job):
    status = cluster.run_job(job)
    assert status["state"] == "succeeded" and status["input_bytes"] == job.records.size
    return check_output(job)


@pytest.mark.parametrize("field_type", ["bytes", *INTEGER_TYPES])
@pytest.mark.parametrize("direction", ["", ":desc"], ids=["ascending", "descending"])
def test_key_types(cluster, field_type, direction):
    cluster.start(2)
    records = make_random_records(100_000, 24)
    # The extremes of every width and byte order.
    records[:4096, 3:11] = np.random.default_rng(1).choice([0, 0x7F, 0x80, 0xFF], (4096, 8))
    records[4096:4098, 3:11] = [[0], [0xFF]]
    job = create_job(cluster.storage, records, "--ranges", 5)
    for length in (1, 2, 4, 8):
        run_and_check(cluster, job.replace(key=f"3:{length}:{field_type}{direction}",
                                           output=f"output-{length}"))


@pytest.mark.parametrize("key", [
    "0:256", "299:1", "290:2:int-le:desc,7:3,100:8:uint-be", "0:9,4:9:desc",
    ",".join(f"{299 - 7 * index}:1{':desc' * (index % 2)}" for index in range(16)),
], ids=["longest", "last_byte", "mixed", "overlapping", "most_fields"])
@pytest.mark.parametrize("probability", [0.5, 0.004], ids=["dense", "long_common_prefixes"])
def test_key_layouts(cluster, key, probability):
    cluster.start(2)
    records = (np.random.default_rng(1).random((40_000, 300)) < probability) * np.uint8(0x80)
    run_and_check(cluster, create_job(cluster.storage, records, key=key))


@pytest.mark.all_storages
@pytest.mark.parametrize("record_size", [1, 2, 7, 8, 33, 100, 4096, 4097, 65_536])
def test_record_sizes(cluster, record_size):
    cluster.start(2)
    records = make_random_records(min(800_000, 30_000_000 // record_size), record_size)
    run_and_check(cluster, create_job(cluster.storage, records, "--ranges", 3,
                                      key=f"0:{min(record_size, 2)}"))


@pytest.mark.all_storages
@pytest.mark.parametrize("record_count", [0, 1, 2, 7, 1000])
def test_few_records(cluster, record_count):
    cluster.start(2)
    manifest = run_and_check(cluster, create_job(cluster.storage, make_records(record_count),
                                                 "--ranges", 8, "--allow-empty"))
    assert len(manifest["ranges"]) == min(record_count, 8)


@pytest.mark.parametrize(("worker_count", "memory_mib", "thread_count", "options"), [
    (1, 16, 1, ()), (1, 16, 1, ("--ranges", 1)), (1, 256, 8, ()), (2, 256, 1, ()),
    (3, 32, 2, ("--ranges", 7)), (5, 16, 4, ("--range-size", "1MB")), (16, 16, 1, ())], ids=str)
def test_stable_output_is_identical_on_every_cluster(cluster, worker_count, memory_mib,
                                                     thread_count, options):
    cluster.start(worker_count, memory=f"{memory_mib}MiB", threads=thread_count)
    run_and_check(cluster, create_job(cluster.storage, make_records(400_000, 500), *options))


def test_workers_of_different_sizes(cluster):
    cluster.start(1, memory="16MiB")
    cluster.start(1, memory="24MiB")
    cluster.start(1, memory="256MiB", threads=4)
    run_and_check(cluster, create_job(cluster.storage, make_records(400_000)))


@pytest.mark.all_storages
def test_input_order_is_option_then_path_then_offset(cluster):
    cluster.start(2)
    records = make_records(60_000, parcel_count=2)
    paths = ["z/B", "z/a-1", "z/a.1", "z/a/10", "z/a/9", "z/a0", "z/é", "single", "m/only"]
    for path, part in zip(paths, np.array_split(records, len(paths))):
        cluster.storage.write_file(path, part.tobytes())
    cluster.storage.write_file("z/empty", b"")
    run_and_check(cluster, Job(cluster.storage, records, inputs=("z", "single", "m")))


def test_many_small_files_beside_a_large_one(cluster):
    cluster.start(3)
    records = make_records(300_000)
    write_records(cluster.storage, "input/a", records[:200_000], 1)
    write_records(cluster.storage, "input/b", records[200_000:], 5000)
    run_and_check(cluster, Job(cluster.storage, records))


@pytest.mark.all_storages
def test_output_and_late_files_are_input_of_a_correction(cluster):
    cluster.start(2)
    records = make_records(100_000, parcel_count=100)
    run_and_check(cluster, create_job(cluster.storage, records[:90_000]))
    write_records(cluster.storage, "late", records[90_000:])
    run_and_check(cluster, Job(cluster.storage, records, ("output", "late"), "corrected"))


@pytest.mark.parametrize("key_count", [10, 2**31])
def test_map_side_merge_is_stable(cluster, key_count):
    cluster.start_coordinator("--force-map-merge")
    [worker] = cluster.start(1)
    record_count = 1_500_000
    keys = np.random.default_rng(1).integers(key_count, size=record_count)
    records = np.hstack([encode_integers(keys, ">u8"), encode_integers(range(record_count), "<u8")])
    manifest = run_and_check(cluster, create_job(cluster.storage, records, key="0:8", file_count=7))
    [event] = cluster.list_events(manifest["job_id"], "planned")
    assert int(event["message"].partition("merge_fan_in=")[2].split()[0]) > 2
    assert worker.get_peak_rss_bytes() <= (16 + 32) * MIB


@pytest.mark.parametrize(("storage", "memory_mib", "thread_count"), [
    ("posix", 16, 1), ("posix", 64, 4), ("posix", 256, 1), ("s3", 96, 1)], indirect=["storage"])
def test_peak_rss_is_within_the_budget_plus_32_mib(cluster, memory_mib, thread_count):
    workers = cluster.start(2, memory=f"{memory_mib}MiB", threads=thread_count)
    records = make_random_records(max(3 * memory_mib, 128) * MIB // 1000, 1000)
    run_and_check(cluster, create_job(cluster.storage, records, key="0:10"))
    for worker in workers:
        assert memory_mib * MIB // 4 < worker.get_peak_rss_bytes() <= (memory_mib + 32) * MIB
