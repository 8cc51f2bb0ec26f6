"""Reducers read sorted outputs directly, and give the records of a stable sort of the input."""

import random

import numpy as np
import pytest

from support.checker import check_output
from support.merges import (create_merge, get_rebalancing, make_decimal_records, remove_samples,
                            sort_parts)
from support.outputs import convert_to_release_1_0, get_output_url, make_skewed_records
from support.records import make_random_records, make_records, write_records
from support.text_outputs import (encode_row, encode_rows, get_order, make_scans, sort_scans)
from support.text_records import EXTENSIONS, check_text_output


def make_parts(part_count, record_count):
    """Returns compressible parts that have many keys in common."""
    records = make_records(part_count * record_count)
    records[:, 36:] = 0
    return np.array_split(records, part_count)


def run_without_maps(cluster, job):
    status = cluster.run_job(job)
    assert status["maps"]["total"] == 0 and status["shuffle_bytes"] == 0
    return status


@pytest.mark.all_storages
@pytest.mark.parametrize("compression", ["none", "zstd", "columns"])
def test_merge_needs_no_map_and_no_search(cluster, compression):
    cluster.start(2)
    nights = sort_parts(cluster, make_parts(3, 30_000), "--ranges", 3, "--compression", compression)
    job = create_merge(nights, "--ranges", 4, "--compression", compression)
    assert get_rebalancing(cluster, run_without_maps(cluster, job))["query_rounds"] == 0
    check_output(job)
    cluster.run_command("verify", get_output_url(job),
                        *[part for night in nights for part in ("--input", get_output_url(night))])


@pytest.mark.all_storages
@pytest.mark.parametrize("compression", ["none", "zstd"])
def test_outputs_without_key_samples_are_searched(cluster, compression):
    cluster.start(2)
    nights = sort_parts(cluster, make_parts(3, 40_000), "--ranges", 2, "--compression", compression)
    for night in nights:
        remove_samples(night)
    job = create_merge(nights, "--ranges", 7)
    assert get_rebalancing(cluster, run_without_maps(cluster, job))["query_rounds"] > 0
    check_output(job)


@pytest.mark.parametrize("range_count", [4, 12])
def test_ranges_of_whole_files_need_no_search(cluster, range_count):
    cluster.start(2)
    [night] = sort_parts(cluster, [make_decimal_records(90_000, seed=1)], "--ranges", 12)
    remove_samples(night)
    job = create_merge([night], "--ranges", range_count)
    assert get_rebalancing(cluster, run_without_maps(cluster, job))["query_rounds"] == 0
    assert len(check_output(job)["ranges"]) == range_count


@pytest.mark.parametrize("key", ["0:20,20:8:int-be", "0:20:desc,20:8:int-be:desc"])
@pytest.mark.parametrize("output_count, range_count", [(1, 8), (1, 11), (3, 11)])
def test_hot_parcel_without_key_samples(cluster, key, output_count, range_count):
    cluster.start(2)
    nights = sort_parts(cluster, np.array_split(make_skewed_records(180_000), output_count),
                        "--ranges", 8, key=key)
    for night in nights:
        remove_samples(night)
    job = create_merge(nights, "--ranges", range_count, key=key)
    run_without_maps(cluster, job)
    check_output(job)


@pytest.mark.parametrize("shape", ["hot_parcel", "one_key", "disjoint", "uneven"])
@pytest.mark.parametrize("range_count", [1, 9, 300])
def test_ranges_are_balanced_and_stable(cluster, shape, range_count):
    cluster.start(2)
    records = make_skewed_records(120_000) if shape == "hot_parcel" else make_records(120_000)
    if shape == "one_key":
        records[:, :28] = records[0, :28]
    if shape == "disjoint":
        records = records[np.argsort(records[:, 18], kind="stable")[::-1]]
    parts = np.split(records, [1, 30, 2000] if shape == "uneven" else 4)
    job = create_merge(sort_parts(cluster, parts), "--ranges", range_count)
    run_without_maps(cluster, job)
    assert len(check_output(job)["ranges"]) == range_count


@pytest.mark.parametrize("record_size", [1, 7, 65_536])
def test_record_sizes(cluster, record_size):
    cluster.start(2)
    records = make_random_records(min(6_000_000 // record_size, 600_000), record_size)
    nights = sort_parts(cluster, np.array_split(records, 3), "--record-terminator", "none",
                        "--compression", "zstd", key="0:1")
    job = create_merge(nights, "--ranges", 5, key="0:1")
    run_without_maps(cluster, job)
    check_output(job)


@pytest.mark.parametrize("file_record_count", [500, 60_000])
def test_unsorted_files_keep_their_position_between_outputs(cluster, storage, file_record_count):
    cluster.start(2)
    records = make_records(100_000 + 2 * file_record_count, parcel_count=3000)
    *parts, first, second = np.split(records, [50_000, 100_000, 100_000 + file_record_count])
    nights = sort_parts(cluster, parts)
    write_records(storage, "first", first)
    write_records(storage, "second", second)
    job = create_merge([("first", first), nights[0], ("second", second), nights[1]], "--ranges", 2)
    status = cluster.run_job(job)
    check_output(job)
    assert 0 < status["shuffle_bytes"] < 1.2 * (first.size + second.size) + 20_000
    assert (get_rebalancing(cluster, status)["windows"] > 2) == (file_record_count > 500)


@pytest.mark.parametrize("key, needs_maps", [
    ("0:20", False), ("0:20,20:8:int-be,40:1", True), ("0:20:desc", True), ("20:8:int-be", True)])
def test_only_an_output_in_the_order_of_the_key_needs_no_map(cluster, key, needs_maps):
    cluster.start(2)
    job = create_merge(sort_parts(cluster, make_parts(2, 20_000)), "--ranges", 3, key=key)
    assert (cluster.run_job(job)["maps"]["total"] > 0) == needs_maps
    check_output(job)


def test_output_without_block_checksums_is_mapped(cluster):
    cluster.start(2)
    nights = sort_parts(cluster, np.array_split(make_records(60_000), 3))
    convert_to_release_1_0(nights[1])
    job = create_merge(nights, "--ranges", 3)
    assert 0 < cluster.run_job(job)["shuffle_bytes"] < 1.2 * nights[1].records.size
    check_output(job)


@pytest.mark.parametrize("output_count, needs_maps", [(30, False), (70, True)])
def test_outputs_beyond_the_memory_of_a_reducer_are_mapped(cluster, output_count, needs_maps):
    cluster.start(1)
    [night] = sort_parts(cluster, make_parts(1, 3000), "--compression", "zstd")
    for index in range(1, output_count):
        for path in cluster.storage.list_files(night.output):
            cluster.storage.write_file(path.replace("0000/", f"{index:04}/", 1),
                                       cluster.storage.read_file(path))
    job = create_merge([night.replace(output=f"night-{index:04}") for index in range(output_count)],
                       "--ranges", 2, "--duplicate-files", "keep")
    assert (cluster.run_job(job)["maps"]["total"] > 0) == needs_maps
    check_output(job)


def merge_scans(cluster, format_name, parts, *options, unsorted_index=None, compression="none"):
    """Merges an output of each part, or one part as a file. Returns the merge's status."""
    storage, inputs, rows = cluster.storage, [], []
    for index, part in enumerate(parts):
        if index == unsorted_index:
            inputs.append(f"late.{EXTENSIONS[format_name]}")
            storage.write_file(inputs[-1], encode_rows(format_name, part))
        else:
            job = sort_scans(cluster, storage, format_name, part, "--ranges", 2,
                             "--compression", compression, name=f"night-{index}")
            inputs.append(job.output)
        rows += part
    job = job.replace(
        inputs=tuple(inputs), output="month", options=(*job.options[:-4], *options),
        sorted_records=[encode_row(format_name, row) for row in sorted(rows, key=get_order)])
    status = cluster.run_job(job)
    check_text_output(job)
    return status


@pytest.mark.parametrize("format_name, compression, range_count", [
    ("csv", "zstd", 3), ("csv", "none", 40), ("jsonl", "none", 1), ("lines", "zstd", 9)])
def test_text_outputs(cluster, format_name, compression, range_count):
    cluster.start(2)
    parts = [make_scans(random.Random(seed), 15_000) for seed in range(3)]
    status = merge_scans(cluster, format_name, parts, "--ranges", range_count,
                         compression=compression)
    assert status["maps"]["total"] == 0


@pytest.mark.parametrize("unsorted_index", [None, 1])
def test_text_keys_that_agree_beyond_the_size_of_a_cut(cluster, unsorted_index):
    cluster.start(2)
    parts = [[("x" * 1100 + depot, weight, note) for depot, weight, note in
              make_scans(random.Random(seed), 2000)] for seed in range(3)]
    status = merge_scans(cluster, "csv", parts, "--ranges", 3, unsorted_index=unsorted_index)
    assert (status["maps"]["total"] > 0) == (unsorted_index is not None)
    assert (get_rebalancing(cluster, status)["windows"] > 1) == (unsorted_index is not None)


@pytest.mark.all_storages
@pytest.mark.parametrize("compression, range_count", [("none", 2), ("zstd", 23)])
def test_text_outputs_with_rows_of_several_blocks(cluster, compression, range_count):
    cluster.start(2, memory="128MiB")
    parts = [make_scans(random.Random(seed), 9000, large_note_count=6 * seed) for seed in range(3)]
    parts[1] += [("!", 500, "first" * 200_000), ("é", None, "last" * 200_000)]
    status = merge_scans(cluster, "csv", parts, "--ranges", range_count, compression=compression)
    assert status["maps"]["total"] == 0


def test_text_output_with_rows_beyond_the_memory_of_a_reducer_is_mapped(cluster):
    cluster.start(2, memory="64MiB")
    parts = [make_scans(random.Random(seed), 9000) for seed in range(2)]
    parts[1].append(("d1", 1, "x" * 3_000_000))
    assert merge_scans(cluster, "csv", parts, "--ranges", 2)["maps"]["total"] > 0
