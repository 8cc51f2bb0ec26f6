"""`verify` on outputs of lines, CSV, TSV and JSON Lines."""

import itertools
import json
import random
import struct

import pytest
import xxhash

from support.checker import read_manifest
from support.compressors import compress_gzip
from support.outputs import serialize_manifest
from support.text_outputs import encode_row, encode_rows, make_scans, sort_scans
from support.text_records import BLOCK_BYTES, OFFSET_BIT_COUNT, TextJob, sum_hashes

MIB = 2**20
EXTENT_BYTES = 16 * MIB  # Of a task of `verify`.


def verify_output(cluster, job, *options, expected_status=0):
    return json.loads(cluster.run_command("verify", "--json", job.storage.get_url(job.output),
                                          *options, expected_status=expected_status).stdout)


def check_problem(cluster, job, message, *options):
    problems = verify_output(cluster, job, *options, expected_status=1)["problems"]
    assert any(message in problem for problem in problems), problems


def rewrite_only_range(job, records, header=b"", position_errors=None):
    """Writes these records with valid checksums, as a defective writer would."""
    manifest = read_manifest(job)
    content = header + b"".join(records)
    offsets = list(itertools.accumulate(map(len, records), initial=len(header)))[:-1]
    hashes = [xxhash.xxh3_64_intdigest(content[start:start + BLOCK_BYTES])
              for start in range(0, len(content), BLOCK_BYTES)]
    digest = sum(xxhash.xxh3_64_intdigest(struct.pack("<Q", value), seed=index)
                 for index, value in enumerate(hashes)) % 2**64
    entries, record_index = b"", 0
    for index, value in enumerate(hashes):
        while offsets[record_index] < index * BLOCK_BYTES:
            record_index += 1
        position = struct.pack("<Q", (record_index << OFFSET_BIT_COUNT) + offsets[record_index] -
                               index * BLOCK_BYTES + (position_errors or {}).get(index, 0))
        checksum = (value + index + digest + xxhash.xxh3_64_intdigest(position)) % 2**64
        entries += struct.pack("<Q", checksum) + position
    manifest["ranges"][0]["block_digest"] = f"{digest:016x}"
    for path, data in [(manifest["ranges"][0]["path"], content),
                       (manifest["checksum_files"][0]["path"], entries),
                       ("_manifest.json", serialize_manifest(manifest))]:
        job.storage.write_file(f"{job.output}/{path}", data)


@pytest.mark.all_storages
@pytest.mark.parametrize("format_name, compression",
                         [("csv", "zstd"), ("tsv", "none"), ("jsonl", "none"), ("lines", "zstd")])
def test_correct_output_is_verified(cluster, storage, format_name, compression):
    rows = make_scans(random.Random(format_name), 5_000, large_note_count=40)
    cluster.start(2, memory="128MiB")
    job = sort_scans(cluster, storage, format_name, rows, "--ranges", 1, "--compression",
                     compression)
    merge = job.replace(inputs=("output",), output="merged", options=job.options[:-4])
    cluster.run_job(merge)
    named_input = ("--input", storage.get_url("output-input"))
    for step, options in [(job, ()), (job, cluster.get_coordinator_option()), (job, named_input),
                          (job, ("--output-only",)), (merge, ()), (merge, named_input)]:
        report = verify_output(cluster, step, *options)
        assert report["record_count"] == len(rows) and report["valsort_checksum"] is None
        assert report["checksum"] == sum_hashes(job.sorted_records)
        assert report["size_bytes"] == sum(map(len, job.sorted_records)) > EXTENT_BYTES
        assert report["input_record_count"] == (None if "--output-only" in options else len(rows))


def test_input_whose_quoted_field_looks_like_records(cluster, storage):
    rows = [("a", index, "b,1,c\n" * MIB) for index in range(4)]
    cluster.start(1, memory="512MiB")
    job = sort_scans(cluster, storage, "csv", rows)
    assert verify_output(cluster, job, *cluster.get_coordinator_option())["input_record_count"] == 4


def test_input_is_output_plus_rejected_records(cluster, storage):
    good, bad = b"k,v\n2,a\n1,b\n", b"x,c\n"
    storage.write_file("input/a.csv", good + bad)
    storage.write_file("input/b.csv.gz", compress_gzip(b"k,v\n3,d\n4\n"))
    job = TextJob(storage, [], options=("--key", "k:int", "--max-bad-records", 2))
    cluster.start(1)
    cluster.run_job(job)
    report = verify_output(cluster, job)
    assert (report["record_count"], report["rejected_record_count"]) == (3, 2)
    for content, message in [(good + b"y,c\n", "malformed_record_count=2"),
                             (good + b"5,c\n", "the input has record_count=4"),
                             (good.replace(b"a", b"A") + bad, "the input has record_count=3"),
                             (good.replace(b"v", b"w") + bad, "a.csv")]:
        storage.write_file("input/a.csv", content)
        check_problem(cluster, job, message)
        verify_output(cluster, job, "--output-only")
    rejected = storage.read_file("output/_rejected.jsonl")
    storage.write_file("output/_rejected.jsonl", rejected.replace(b"x,c", b"y,c"))
    check_problem(cluster, job, "file_checksum", "--output-only")
    storage.delete_file("output/_rejected.jsonl")
    check_problem(cluster, job, "_rejected.jsonl is in the manifest but is missing")


def test_skipped_copy_with_other_line_ends_counts_once(cluster, storage):
    content = encode_rows("csv", [("a", index, "x") for index in range(100)])
    storage.write_file("output-input/z.csv", content.replace(b"\r\n", b"\n"))
    cluster.start(1)
    job = sort_scans(cluster, storage, "csv", [("a", index, "x") for index in range(100)],
                     "--duplicate-files", "skip")
    storage.write_file("archive/a.csv", content)
    storage.write_file("archive/b.csv", storage.read_file("output-input/z.csv"))
    for options in ((), ("--input", storage.get_url("archive"))):
        assert verify_output(cluster, job, *options)["input_record_count"] == 100


@pytest.mark.parametrize("prefix_bytes", [100, 2000])
def test_defects_under_valid_checksums_are_found(cluster, storage, prefix_bytes):
    rows = [("k" * prefix_bytes + f"{index:06}", 1, "n" * (3000 - prefix_bytes))
            for index in range(6000)]
    cluster.start(1)
    job = sort_scans(cluster, storage, "csv", rows, "--ranges", 1)
    records, header = job.sorted_records, job.header
    rewrite_only_range(job, records, header)
    verify_output(cluster, job)
    last_of_extent = (EXTENT_BYTES - len(header)) // len(records[0])
    for index in (10, last_of_extent):
        rewrite_only_range(job, [*records[:index], records[index + 1], records[index],
                                 *records[index + 2:]], header)
        offset = len(header) + (index + 1) * len(records[0])
        check_problem(cluster, job, f"offset_bytes={offset} is out of order", "--output-only")
    malformed = encode_row("csv", (rows[7][0], "x", rows[7][2]))
    rewrite_only_range(job, [*records[:7], malformed, *records[8:]], header)
    check_problem(cluster, job, "is malformed", "--output-only")
    rewrite_only_range(job, records, header.upper())
    check_problem(cluster, job, "header differs", "--output-only")
    one_record = 1 << OFFSET_BIT_COUNT
    second_extent = range(EXTENT_BYTES // BLOCK_BYTES, 100)
    for errors in ({3: 1}, {3: one_record}, dict.fromkeys(second_extent, one_record),
                   {second_extent[0]: len(records[0]) + one_record}):
        rewrite_only_range(job, records, header, errors)
        check_problem(cluster, job, "block index is wrong", "--output-only")


@pytest.mark.parametrize("compression", ["none", "zstd"])
def test_damaged_files_are_problems(cluster, storage, compression):
    rows = make_scans(random.Random(0), 10_000, large_note_count=1)
    cluster.start(1, memory="128MiB")
    job = sort_scans(cluster, storage, "csv", rows, "--ranges", 2, "--compression", compression)
    assert storage.read_file("output-input/scans.csv") == encode_rows("csv", rows)
    manifest = read_manifest(job)
    for entry in manifest["ranges"] + manifest["checksum_files"]:
        path = f"output/{entry['path']}"
        content = storage.read_file(path)
        for offset in (0, len(content) // 2, len(content) - 1):
            storage.write_file(path, content[:offset] + bytes([content[offset] ^ 1]) +
                               content[offset + 1:])
            check_problem(cluster, job, storage.get_url(path), "--output-only")
        storage.write_file(path, content)
    verify_output(cluster, job)
