"""Files named *.gz and *.zst sort like their raw contents."""

import itertools
import json
import re

import numpy as np
import pytest

from support.checker import check_no_output, check_output
from support.compressors import (COMPRESSORS, compress_gzip, compress_seekable, compress_zstd,
                                 create_compressed_job, encode_seek_table,
                                 make_compressible_records, run_compressor, split_content)
from support.inputs import InputTree, read_input_list
from support.records import Job, encode_integers, make_random_records, sort_records
from support.s3_proxy import insert_s3_proxy

MIB = 2**20


def run_sort(cluster, job):
    status = cluster.run_job(job)
    check_output(job)
    assert status["input_bytes"] == job.records.size
    return status


def check_memory(cluster, memory_bytes):
    for worker in cluster.workers:
        with open(f"/proc/{worker.pid}/status") as lines:
            peak_kib = next(int(line.split()[1]) for line in lines if line.startswith("VmHWM"))
        assert peak_kib * 1024 <= memory_bytes + 32 * MIB


@pytest.mark.all_storages
@pytest.mark.parametrize("header", [b"", b"SCANS v2\n"], ids=["plain", "header"])
def test_files_of_every_compressor_are_sorted_with_raw_files(cluster, header):
    cluster.start(3)
    records = make_compressible_records(400_000)
    job = create_compressed_job(cluster.storage, records, list(COMPRESSORS), "--ranges", 7,
                                header=header)
    cluster.storage.write_file("input/empty.gz", compress_gzip(b""))
    cluster.storage.write_file("input/header-only.zst", compress_zstd(header))
    plan = cluster.run_client("submit", "--dry-run", *job.get_options())
    assert plan["is_size_estimated"]
    assert plan["record_count"] == pytest.approx(len(records), rel=0.02)
    assert len(plan["sample_keys"]) == 5

    job = job.replace(options=(*job.options, "--expect-records", len(records)))
    status = run_sort(cluster, job)
    entry = read_input_list(job)["files"][0]
    assert entry["size_bytes"] == len(cluster.storage.read_file("input/0000-gzip.gz"))
    assert (entry["compression"], entry["decompressed_bytes"]) == ("gzip", len(header) + 4_000_000)
    output_url = cluster.storage.get_url("output")
    for options in [(), cluster.get_coordinator_option()]:
        cluster.run_command("verify", output_url, *options)
        cluster.run_command("verify", output_url, "--input", cluster.storage.get_url("input"),
                            *options)
    repeated = cluster.run_job(job)
    assert (repeated["job_id"], repeated["late_files"]) == (status["job_id"], [])


@pytest.mark.all_storages
def test_many_small_files_are_sorted(cluster):
    cluster.start(2)
    run_sort(cluster, create_compressed_job(
        cluster.storage, make_compressible_records(30_000), ["gzip.gz", "zstd.zst"] * 40))


@pytest.mark.parametrize("name", ["gzip.gz", "zstd.zst", "bgzip.gz", "seekable.zst"])
def test_one_large_file_is_divided_only_if_it_states_its_frames(cluster, name):
    cluster.start(3, memory="16MiB")
    # The start of sorted input is the worst sample.
    records = sort_records(make_compressible_records(400_000), "0:20")
    job = create_compressed_job(cluster.storage, records, [name], "--ranges", 9)
    map_count = run_sort(cluster, job)["maps"]["total"]
    assert map_count in {"seekable.zst": range(7, 1000), "bgzip.gz": range(4, 9)}.get(name, [1])


@pytest.mark.parametrize("name", ["gzip.gz", "zstd.zst"])
def test_a_file_that_expands_a_thousandfold_stays_within_the_memory(cluster, name):
    cluster.start(2, memory="16MiB")
    records = np.zeros((3500, 65_536), np.uint8)
    records[:, :8] = encode_integers(np.arange(len(records)) % 97, ">u8")
    records[:, 8:16] = encode_integers(np.arange(len(records)), ">u8")
    options = ["pigz", "-p2"] if name == "gzip.gz" else ["zstd"]
    content = run_compressor(records.tobytes(), *options)
    assert len(content) < records.size / 700
    cluster.storage.write_file(f"input/{name}", content)
    run_sort(cluster, Job(cluster.storage, records, key="0:8"))
    check_memory(cluster, 16 * MIB)


def test_one_key_is_balanced_and_stable(cluster):
    cluster.start(2)
    records = make_compressible_records(240_000, parcel_count=1, time_count=1)
    run_sort(cluster, create_compressed_job(cluster.storage, records, ["gzip.gz", "seekable.zst"],
                                            "--ranges", 24))


def test_tasks_grow_to_hold_a_large_window(cluster):
    cluster.start(1, memory="64MiB", threads=4)
    records = make_compressible_records(200_000)
    cluster.storage.write_file("input/a.zst", compress_zstd(records.tobytes(), "--long=24"))
    run_sort(cluster, Job(cluster.storage, records))
    cluster.run_command("verify", cluster.storage.get_url("output"),
                        *cluster.get_coordinator_option())
    check_memory(cluster, 64 * MIB)


def test_a_large_window_is_read_by_the_workers_that_can_hold_it(cluster):
    large_workers = cluster.start(2, memory="96MiB", faults="map.done=sleep:0")
    cluster.start(3, memory="16MiB", faults="map.done=sleep:0")
    records = make_compressible_records(200_000)
    for index, part in enumerate(np.array_split(records, 8)):
        cluster.storage.write_file(f"input/{index}.zst",
                                   run_compressor(part.tobytes(), "zstd", "--long=25"))
    status = run_sort(cluster, Job(cluster.storage, records))
    assert (sum(worker.count_faults("map.done") for worker in large_workers)
            == cluster.count_faults("map.done") >= status["maps"]["total"])


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
@pytest.mark.parametrize("name", ["gzip.gz", "zstd.zst", "piped.zst", "seekable.zst"])
def test_a_file_is_read_once(cluster, minio_server, name):
    """The listing and the sample read a little more, whatever the size of the file."""
    read_sizes = []

    def count_bytes(request):
        first, last = re.fullmatch(r"bytes=(\d+)-(\d+)", request.headers["range"]).groups()
        read_sizes.append(int(last) - int(first) + 1)
        request.forward_request()

    insert_s3_proxy(cluster, minio_server).add_rule(rf"^GET [^?\s]*/input/0000-{name}\s",
                                                    itertools.repeat(count_bytes))
    cluster.start(2)
    records = make_random_records(600_000)
    run_sort(cluster, create_compressed_job(cluster.storage, records, [name], "--ranges", 2))
    assert 1 <= sum(read_sizes) / len(cluster.storage.read_file(f"input/0000-{name}")) < 1.25


def test_scratch_is_not_judged_by_an_incompressible_start(cluster):
    records = make_compressible_records(400_000)
    records[:20_000] = make_random_records(20_000)
    records[20_000:, 28:] = 0
    cluster.start(1, "--scratch-limit", int(records.size * 0.7))
    run_sort(cluster, create_compressed_job(cluster.storage, records, ["zstd.zst"]))


def test_only_files_with_the_prefix_have_a_header(cluster):
    cluster.start(2, memory="16MiB")
    records = make_compressible_records(480_000)
    names = ["gzip.gz", "zstd.zst", "seekable.zst"] * 2
    for index, (name, part) in enumerate(zip(names, np.array_split(records, len(names)))):
        header = b"SCANS v2\n" if index < 3 else b""
        cluster.storage.write_file(f"input/{index}-{name}",
                                   COMPRESSORS[name](header + part.tobytes()))
    job = Job(cluster.storage, records, options=("--header-bytes", 9, "--header-prefix", "SCANS"))
    assert run_sort(cluster, job)["maps"]["total"] > len(names)
    assert [entry.get("header_bytes", 0)
            for entry in read_input_list(job)["files"]] == [9, 9, 9, 0, 0, 0]
    for options in [(), ("--input", cluster.storage.get_url("input"))]:
        cluster.run_command("verify", cluster.storage.get_url("output"), *options)


def append_frame(content):
    return compress_zstd(content[:-100]) + compress_zstd(content[-100:])


def enlarge_later_window(content):
    parts = [content[:500_000], content[500_000:1_000_000], content[1_000_000:]]
    frames = [compress_zstd(part, "-3") for part in parts]
    return b"".join(frames) + encode_seek_table(list(zip(map(len, frames), map(len, parts))))


def append_large_frame(content):
    return compress_zstd(content[:-1_500_000]) + compress_zstd(content[-1_500_000:])


def concatenate_seekable_files(content):
    return b"".join(compress_seekable(part) for part in split_content(content, 8_000_000))


@pytest.mark.parametrize("compress", [append_frame, append_large_frame, enlarge_later_window,
                                      concatenate_seekable_files])
def test_the_first_frame_does_not_speak_for_the_file(cluster, compress):
    cluster.start(2, memory="16MiB")
    records = make_compressible_records(150_000)
    cluster.storage.write_file("input/a.zst", compress(records.tobytes()))
    job = Job(cluster.storage, records, options=("--expect-records", len(records)))
    assert cluster.run_client("submit", "--dry-run", *job.get_options())["is_size_estimated"]
    maps = run_sort(cluster, job)["maps"]
    assert (maps["completed"], maps["reruns"]) == (maps["total"], 0)


def test_a_seek_table_with_false_offsets_is_malformed(cluster):
    cluster.start(2, memory="16MiB")
    records = make_compressible_records(150_000)
    parts = split_content(records.tobytes(), 500_000)
    frames = [compress_zstd(part) for part in parts]
    sizes = [[len(frame), len(part)] for frame, part in zip(frames, parts)]
    sizes[0][1] -= 100
    sizes[-1][1] += 100
    cluster.storage.write_file("input/a.zst", b"".join(frames) + encode_seek_table(sizes))
    job = Job(cluster.storage, records)
    error = cluster.run_job(job, expected_status=1)["error"]
    assert error["code"] == "input_malformed" and "seek table is corrupt" in error["message"]
    check_no_output(job)
    cluster.storage.write_file("input/a.zst", b"".join(frames))
    run_sort(cluster, job)


def test_a_dry_run_extrapolates_from_some_files(cluster):
    cluster.start(1)
    records = make_compressible_records(100_000)
    job = create_compressed_job(cluster.storage, records, ["gzip.gz"] * 100)
    plan = cluster.run_client("submit", "--dry-run", *job.get_options())
    assert plan["is_size_estimated"]
    assert plan["record_count"] == pytest.approx(len(records), rel=0.02)


@pytest.mark.all_storages
def test_sources_are_recognized_by_their_decompressed_records(cluster):
    cluster.start(2)
    tree = InputTree(cluster)
    storage = tree.storage

    def write_file(path, compress, source=None):
        if source is None:
            tree.write_files(path, record_count=3000)
        storage.write_file(path, compress(tree.records[source or path].tobytes()))

    write_file("in/a.gz", compress_gzip)
    write_file("in/b.zst", compress_zstd)
    write_file("in/c.dat", bytes)
    storage.write_file("in/empty.gz", compress_gzip(b""))
    paths = ["in/a.gz", "in/b.zst", "in/c.dat"]
    first = tree.sort(["in"], "first", paths)
    write_file("in/a.gz", compress_gzip, "in/a.gz")
    assert json.loads(tree.submit(first, expected_status=0).stdout)["changed_files"] == []

    write_file("moved/x.zst", compress_seekable, "in/a.gz")
    write_file("moved/y.dat", bytes, "in/b.zst")
    write_file("moved/z.gz", compress_gzip, "in/c.dat")
    write_file("in/d.gz", compress_gzip)
    for path in ["in/a.gz", "moved/x.zst", "moved/y.dat", "moved/z.gz"]:
        if (storage.name, path) == ("s3", "in/a.gz"):  # The listing finds its ETag unchanged.
            tree.check_refusal(["first", path], path, "held twice")
        else:
            tree.check_duplicate(["first", path], path)
    tree.sort(["first", "in/d.gz"], "second", [*paths, "in/d.gz"])

    storage.write_file("in/a.gz", storage.read_file("in/a.gz") + storage.read_file("in/d.gz"))
    tree.check_duplicate(["first", "in/a.gz"], "in/a.gz")
    result = cluster.run_command("verify", tree.get_url("first"), expected_status=1)
    assert "the input has record_count=12000" in result.stderr


@pytest.mark.parametrize("copy_name", ["a.dat", "a (1).dat.gz"])
def test_a_copy_beside_a_compressed_file_is_refused(cluster, copy_name):
    cluster.start(1)
    content = make_compressible_records(100).tobytes()
    cluster.storage.write_file("in/a.dat.gz", compress_gzip(content))
    cluster.storage.write_file(
        f"in/{copy_name}", compress_gzip(content) if copy_name.endswith(".gz") else content)
    InputTree(cluster).check_duplicate(["in"], "in/a.dat.gz", f"in/{copy_name}")
