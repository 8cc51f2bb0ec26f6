"""`--compression zstd`: the files, the requests that store them, and each reader."""

import itertools
import json
from pathlib import Path

import numpy as np
import pytest
import zstandard

import rangesort
from support.checker import check_output, read_manifest
from support.gated_job import GatedJob
from support.outputs import (HOT_PARCEL_ID, get_output_url, make_skewed_records, pin_urls,
                             publish_records)
from support.records import create_job, make_random_records, make_records, sort_records
from support.s3_proxy import Request, insert_s3_proxy, make_error_action
from support.zstd_files import ZSTD_OPTIONS, decompress, split_frames

pytestmark = pytest.mark.usefixtures("storage_environment")

on_s3 = pytest.mark.parametrize("storage", ["s3"], indirect=True)
PUT_RANGE = r"^PUT \S*/part-\S*\.zst[\s?]"
RSS_LIMIT_BYTES = (16 + 32) * 2**20


def make_compressible_records(record_count, random_bytes=4):
    records = make_records(record_count)
    records[:, 28 + random_bytes:] = ord(" ")
    return records


def get_stored_bytes(manifest):
    return sum(entry["size_bytes"] for entry in manifest["ranges"])


@pytest.mark.all_storages
def test_concatenated_ranges_decompress_to_the_raw_output(cluster, storage):
    records = make_compressible_records(60_000)
    jobs = [publish_records(cluster, records, output=compression, compression=compression)
            for compression in ("none", "zstd")]
    raw, compressed = (b"".join(storage.read_file(f"{job.output}/{entry['path']}")
                                for entry in check_output(job)["ranges"]) for job in jobs)
    assert decompress(compressed) == raw and len(compressed) < len(raw) / 5


@pytest.mark.skipif("avx2" not in Path("/proc/cpuinfo").read_text(),
                    reason="only libzstd writes frames without AVX2")
@pytest.mark.parametrize("frame_number", [1, 5])
def test_wrong_frame_of_the_record_encoder_is_never_stored(cluster, storage, frame_number):
    job = create_job(storage, make_compressible_records(60_000), "--ranges", 1, *ZSTD_OPTIONS)
    [worker] = cluster.start(1, faults=f"frame.encode=eio@{frame_number}+")
    cluster.run_job(job)
    assert worker.count_faults("frame.encode") == 1
    check_output(job)


@pytest.mark.parametrize("is_compressible", [False, True])
@pytest.mark.parametrize("record_size", [1, 100, 40_000, 65_536])
def test_frames_are_independent_checksummed_blocks(cluster, storage, record_size, is_compressible):
    records = make_random_records(12_000_000 // record_size // (4 if record_size == 1 else 1),
                                  record_size)
    records[:, record_size // 2 if is_compressible else record_size:] &= 1
    job = create_job(storage, records, "--ranges", 1, *ZSTD_OPTIONS, key="0:1")
    [worker] = cluster.start(1)
    cluster.run_job(job)
    manifest = read_manifest(job)
    frames, content_sizes, _ = split_frames(storage.read_file("output/part-00000.dat.zst"))
    assert set(content_sizes[:-1]) == {manifest["block_record_count"] * record_size}
    assert all(zstandard.get_frame_parameters(frame).has_checksum for frame in frames)
    blocks = list(map(zstandard.decompress, frames))
    assert list(map(len, blocks)) == content_sizes
    assert b"".join(blocks) == sort_records(records, job.key).tobytes()
    assert cluster.run_command("read", get_output_url(job)).stdout == b"".join(blocks)
    assert get_stored_bytes(manifest) < records.size * (0.7 if is_compressible else 1.001)
    cluster.run_client("verify", get_output_url(job))
    assert worker.get_peak_rss_bytes() <= RSS_LIMIT_BYTES


@pytest.mark.all_storages
@pytest.mark.parametrize("codec", ["zstd", "columns"])
def test_readers_give_the_results_of_raw_outputs(cluster, codec):
    records = make_skewed_records()
    records[:, 40:] = ord("x")
    raw, compressed = (get_output_url(publish_records(
        cluster, records, output=compression, compression=compression, columns="note=40:8:text"))
        for compression in ("none", codec))
    late = get_output_url(publish_records(cluster, make_records(5000, 1000, seed=5),
                                          directory="late-input", output="late"))
    raw, compressed, late = (pin_urls(cluster, url)[0] for url in (raw, compressed, late))
    hot_key = f"0x{HOT_PARCEL_ID.hex()}"
    for options in [(), ("--key", hot_key), ("--from", hot_key), ("--shard", "1/3"),
                    ("--format", "csv"), (late,), (late, "--shard", "0/2")]:
        expected, actual = (cluster.run_command("read", url, *options).stdout
                            for url in (raw, compressed))
        assert actual == expected and expected, options
    for more_urls, conditions in itertools.product(
            [(), (late,)], [{}, {"prefix": HOT_PARCEL_ID}, {"shard": (2, 3)}]):
        expected, actual = (list(rangesort.SortedOutput(url, *more_urls).read_records(**conditions))
                            for url in (raw, compressed))
        assert actual == expected and expected, conditions
    expected, actual = (json.loads(cluster.run_command("verify", url, "--json").stdout)
                        for url in (raw, compressed))
    for name in ("record_count", "size_bytes", "checksum", "valsort_checksum"):
        assert actual[name] == expected[name]
    listing = json.loads(cluster.run_command("ranges", compressed, "--json").stdout)
    assert listing["compression"] == codec and get_stored_bytes(listing) < records.size / 3


def test_empty_output_is_readable(cluster):
    job = publish_records(cluster, make_records(0), compression="zstd")
    assert check_output(job)["ranges"] == []
    assert cluster.run_command("read", get_output_url(job)).stdout == b""
    assert list(rangesort.SortedOutput(get_output_url(job)).read_records()) == []


def test_compression_is_part_of_the_identity_of_a_job(cluster, storage, tmp_path):
    raw_job = create_job(storage, make_records(1000))
    job = raw_job.replace(options=ZSTD_OPTIONS)
    (tmp_path / "job.toml").write_text('compression = "zstd"\n')
    cluster.start_coordinator()
    cluster.run_client("submit", *raw_job.get_options(), "--config", tmp_path / "job.toml",
                       "--detach")
    for is_published in (False, True):
        if is_published:
            cluster.start(1)
            cluster.run_job(job)
        result = cluster.run_command("submit", *cluster.get_coordinator_option(),
                                     *raw_job.get_options(), expected_status=2)
        assert "compression" in result.stderr
    job_id = check_output(job)["job_id"]
    assert cluster.run_job(job)["job_id"] == job_id
    assert "is not none, zstd or columns" in cluster.run_command(
        "sort", *raw_job.get_options(), "--compression", "gzip", expected_status=2).stderr


def test_staged_range_of_another_size_is_written_again(cluster, storage):
    gated = GatedJob(cluster, first_occurrence=3, job=create_job(
        storage, make_compressible_records(100_000), "--ranges", 8, *ZSTD_OPTIONS))
    gated.add_workers(1)
    gated.run_to_gate()
    path = next(path for path in storage.list_files()
                if path.rpartition("/")[2].startswith("part-") and path.endswith(".zst"))
    storage.write_file(path, storage.read_file(path)[:-1])
    assert gated.run_to_success()["reduces"]["reruns"] == 1


@on_s3
def test_range_above_the_output_buffer_is_one_request(cluster, storage, minio_server):
    job = create_job(storage, make_compressible_records(300_000, 40), "--ranges", 1, *ZSTD_OPTIONS)
    puts = insert_s3_proxy(cluster, minio_server).add_rule(
        PUT_RANGE, itertools.repeat(Request.forward_request))
    cluster.start(1, memory="160MiB")
    cluster.run_job(job)
    assert get_stored_bytes(check_output(job)) > 12_000_000 and puts.match_count == 1


@on_s3
@pytest.mark.parametrize("is_rejected", [False, True])
@pytest.mark.parametrize("random_start", [0, 100_000])
def test_incompressible_records_take_one_request_for_each_batch(
        cluster, storage, minio_server, random_start, is_rejected):
    records = sort_records(make_random_records(600_000), "0:10")
    records[:random_start, 10:] = 0
    job = create_job(storage, np.ascontiguousarray(records[::-1]), "--ranges", 1, *ZSTD_OPTIONS,
                     key="0:10")
    actions = [make_error_action(503, "SlowDown")] * is_rejected + [Request.forward_request]
    puts = insert_s3_proxy(cluster, minio_server).add_rule(PUT_RANGE, itertools.cycle(actions))
    cluster.start(1)
    assert cluster.run_job(job)["reduces"]["attempts"] == 1
    check_output(job)
    # The 60 MB are two batches, and ten times the output buffer.
    assert puts.match_count == 2 * len(actions)


@pytest.mark.all_storages
@pytest.mark.parametrize("distribution", ["scan-events", "uniform"])
def test_generated_files_decompress_to_the_raw_files(cluster, storage, distribution):
    options = ("generate", "--size", "5MB", "--distribution", distribution)
    cluster.start(1)
    cluster.run_command(*options, "--output", storage.get_url("raw"))
    cluster.run_command(*options, "--output", storage.get_url("local"), *ZSTD_OPTIONS)
    cluster.run_client(*options, "--output", storage.get_url("remote"), *ZSTD_OPTIONS)
    paths = storage.list_files("raw")
    assert len(paths) == len(storage.list_files("local")) == 5
    for path in paths:
        local, remote = (storage.read_file(f"{path.replace('raw', name)}.zst")
                         for name in ("local", "remote"))
        assert local == remote and decompress(local) == storage.read_file(path)
        assert sum(split_frames(local)[1]) == 1_000_000
