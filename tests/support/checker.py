"""Checks a job's output against a stable NumPy sort of its input. Shares no code with rangesort."""

import json

import numpy as np
import xxhash

from support.column_frames import decode_file
from support.records import normalize_field, normalize_keys, sort_records, view_as_strings
from support.zstd_files import decompress

BALANCE_LIMIT = 1.1
MIN_BALANCED_RECORD_COUNT = 10_000


def compute_checksum(content, record_size):
    return sum(xxhash.xxh3_64_intdigest(content[offset:offset + record_size])
               for offset in range(0, len(content), record_size)) % 2**64


def read_manifest(job):
    return json.loads(job.storage.read_file(f"{job.output}/_manifest.json"))


def is_published(job):
    return f"{job.output}/_manifest.json" in job.storage.list_files(job.output)


def get_output_versions(job):
    """Returns a value that changes when any output file is added, deleted or rewritten."""
    return {path: job.storage.get_version(path) for path in job.storage.list_files(job.output)}


def check_no_output(job):
    assert not is_published(job)
    if job.storage.name == "posix":
        assert not (job.storage.root / job.output).exists()


def check_output(job, is_cleaned_up=True):
    """Checks every guarantee about the output of a successful job, and returns its manifest."""
    manifest = read_manifest(job)
    expected_records = sort_records(job.records, job.key)
    record_counts = [entry["record_count"] for entry in manifest["ranges"]]
    has_s3_column = job.storage.get_url("").startswith("s3:") and any(
        "sources" in entry for entry in manifest["ranges"])
    assert manifest["format_version"] == (
        5 if job.has_column_frames else 3 if has_s3_column else 2 if job.is_compressed else 1)
    assert manifest["record_size"] == job.records.shape[1]
    assert manifest["record_count"] == sum(record_counts) == len(expected_records)
    boundaries = np.cumsum([0, *record_counts])
    checksum = sum(check_range(job, entry, expected_records[start:end])
                   for entry, start, end in zip(manifest["ranges"], boundaries, boundaries[1:]))
    assert manifest["checksum"] == f"{checksum % 2**64:016x}"
    if record_counts:
        check_boundaries(manifest, boundaries,
                         view_as_strings(normalize_field(expected_records, job.key.split(",")[0])))
    if job.storage.name == "posix":
        paths = [entry["path"] for entry in manifest["ranges"]]
        extension = (".dat.rscol" if job.has_column_frames else
                     ".dat.zst" if job.is_compressed else ".dat")
        assert paths == [f"part-{index:05}{extension}" for index in range(len(paths))]
    if is_cleaned_up:
        assert list_leftovers(job) == []
    return manifest


def check_range(job, entry, expected_records):
    """Checks one manifest entry and its file, and returns the file's checksum."""
    content = job.storage.read_file(f"{job.output}/{entry['path']}")
    assert len(content) == entry["size_bytes"], entry
    if job.is_compressed:
        content = decompress(content)
    if job.has_column_frames:
        content = decode_file(content)
    assert len(content) == expected_records.size > 0, entry
    records = np.frombuffer(content, np.uint8).reshape(expected_records.shape)
    wrong_indexes = np.flatnonzero((records != expected_records).any(axis=1))
    assert wrong_indexes.size == 0, f"path={entry['path']}: wrong records at {wrong_indexes[:5]}"
    first_key, last_key = normalize_keys(records[[0, -1]], job.key)
    assert entry["first_key"] == first_key.tobytes().hex()
    assert entry["last_key"] == last_key.tobytes().hex()
    checksum = compute_checksum(content, records.shape[1])
    assert entry["checksum"] == f"{checksum:016x}"
    return checksum


def check_boundaries(manifest, boundaries, values):
    """Checks balance and splitting. `values` holds the first key field of each sorted record."""
    mean_record_count = len(values) / len(manifest["ranges"])
    max_record_count = BALANCE_LIMIT * mean_record_count
    if mean_record_count >= MIN_BALANCED_RECORD_COUNT:
        assert np.diff(boundaries).max() <= max_record_count, np.diff(boundaries)
    assert manifest["ranges"][0]["continues_previous"] is False
    for index in range(1, len(boundaries) - 1):
        start, boundary, end = boundaries[index - 1:index + 2]
        is_split = bool(values[boundary - 1] == values[boundary])
        assert manifest["ranges"][index]["continues_previous"] is is_split, f"range_index={index}"
        value_start, value_end = (np.searchsorted(values, values[boundary], side)
                                  for side in ("left", "right"))
        if is_split and start <= value_start and value_end <= end:
            for alternative in (value_start, value_end):
                is_balanced = all(0 < record_count <= max_record_count
                                  for record_count in (alternative - start, end - alternative))
                assert not is_balanced, (
                    f"boundary={boundary} splits a value although boundary={alternative} keeps "
                    f"both ranges of [{start}, {end}) within {max_record_count} records")


def list_leftovers(job):
    """Returns the files and uploads of a published job that its manifest does not list."""
    manifest = read_manifest(job)
    listed_paths = {"_manifest.json", *(entry["path"] for entry in manifest["ranges"]),
                    *(entry["path"] for entry in manifest.get("checksum_files", [])),
                    *(entry.get("sources", {}).get("path") for entry in manifest["ranges"]),
                    manifest.get("rejected", {}).get("path"),
                    *(value for value in manifest.values() if isinstance(value, str))}
    paths = {path.removeprefix(f"{job.output}/") for path in job.storage.list_files(job.output)}
    return sorted(paths - listed_paths) + job.storage.list_temporary_entries(job.output)
