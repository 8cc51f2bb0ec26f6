"""The estimated size of a compressed file does not rest on a repetitive start."""

import numpy as np
import pytest

from support.checker import check_output
from support.compressors import compress_gzip, compress_zstd
from support.records import Job, make_random_records


@pytest.mark.parametrize("suffix, compress", [("zst", compress_zstd), ("gz", compress_gzip)])
@pytest.mark.parametrize("blank_count, random_count", [(11_000, 100_000), (300_000, 0)])
def test_size_of_a_stream_that_starts_with_blank_records(cluster, suffix, compress, blank_count,
                                                         random_count):
    records = np.vstack([np.zeros((blank_count, 100), np.uint8), make_random_records(random_count)])
    cluster.storage.write_file(f"input/a.dat.{suffix}", compress(records.tobytes()))
    cluster.start_coordinator()
    job = Job(cluster.storage, records, key="0:28")
    job_id = cluster.submit_job(job)
    assert 0.5 < cluster.get_status(job_id)["input_bytes"] / records.size < 2
    cluster.start(2)
    cluster.wait_for_job(job_id)
    check_output(job)


def test_blank_records_after_the_first_sample_do_not_raise_the_estimate(cluster):
    records = np.vstack([np.zeros((211_000, 100), np.uint8), make_random_records(10_000, seed=2)])
    records[:11_000:100] = make_random_records(110)  # A ratio of about 100 in the first sample.
    content = compress_zstd(records.tobytes())
    cluster.storage.write_file("input/a.dat.zst", content)
    cluster.start_coordinator()
    job = Job(cluster.storage, records, key="0:28")
    job_id = cluster.submit_job(job)
    assert 64 < cluster.get_status(job_id)["input_bytes"] / len(content) < 128
    cluster.start(2)
    cluster.wait_for_job(job_id)
    check_output(job)


def test_stream_that_starts_with_20_mb_of_blank_records_is_planned(cluster):
    records = np.vstack([np.zeros((200_000, 100), np.uint8), make_random_records(900_000)])
    cluster.storage.write_file("input/a.dat.zst", compress_zstd(records.tobytes()))
    cluster.start(2)
    job = Job(cluster.storage, records, key="0:28")
    status = cluster.run_job(job, expected_status=None)
    assert status["state"] == "succeeded", status["error"]
    check_output(job)


def test_several_streams_that_start_with_blank_records_are_planned(cluster):
    parts = [np.vstack([np.zeros((11_000, 100), np.uint8), make_random_records(150_000, seed=seed)])
             for seed in range(4)]
    for index, part in enumerate(parts):
        cluster.storage.write_file(f"input/{index}.dat.zst", compress_zstd(part.tobytes()))
    cluster.start(2)
    job = Job(cluster.storage, np.vstack(parts), key="0:28", options=("--duplicate-files", "keep"))
    cluster.run_job(job)
    check_output(job)
