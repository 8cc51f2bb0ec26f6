"""Compression, the workers' memory, and the choice between merge and map change only the time."""

import json

import pytest

from support.compressors import compress_gzip
from support.job_outcomes import make_csv, run_submission

LARGE_COUNT = 150_000
PADDING = b"-" * 70


def make_large_csv(name, bad_count):
    """A small worker divides it, and each part then has few of its bad records."""
    bad_indexes = set(range(7, LARGE_COUNT, LARGE_COUNT // bad_count)[:bad_count])
    return make_csv(name, LARGE_COUNT, bad_indexes=bad_indexes, suffix=PADDING)


def make_half_bad_csv(name):
    """Its bad records take about 3 MB with their messages."""
    return make_csv(name, 30_000, bad_indexes=range(0, 30_000, 2))


def insert_joined_lines(content):
    offset = content.index(b"\n", len(content) // 2) + 1
    return content[:offset] + b'"1,a\n2,valid\n3",b\n' + content[offset:]


# A function that returns the files, --max-bad-records, --max-bad-files, and the expected omitted
# files and number of rejected records, or None for a failure.
CASES = {
    "within_limit": (lambda: {"b": make_large_csv("b", 8)}, 8, 1, ([], 8)),
    "file_above_limit": (lambda: {"b": make_large_csv("b", 8)}, 5, 1, (["b.csv"], 0)),
    "file_above_limit_is_not_allowed": (lambda: {"b": make_large_csv("b", 8)}, 5, 0, None),
    "omitted_file_leaves_the_limit_to_others": (
        lambda: {"b": make_large_csv("b", 8), "c": make_csv("c", bad_indexes=range(5))}, 5, 1,
        (["b.csv"], 5)),
    "two_files_above_limit": (
        lambda: {"b": make_large_csv("b", 8), "c": make_csv("c", bad_indexes=range(6))}, 5, 2,
        (["b.csv", "c.csv"], 0)),
    "sum_above_limit": (
        lambda: {"b": make_large_csv("b", 4), "c": make_csv("c", bad_indexes=range(4))}, 5, 2,
        None),
    "file_above_size_limit": (lambda: {"b": make_large_csv("b", 25_000)}, 10**6, 1, (["b.csv"], 0)),
    "neighbors_above_size_limit": (lambda: {name: make_half_bad_csv(name) for name in "bcd"},
                                   10**6, 1, ([], 45_000)),
    "joined_lines": (lambda: {"b": insert_joined_lines(make_large_csv("b", 1))}, 5, 1,
                     (["b.csv"], 0)),
}


@pytest.mark.parametrize("case", CASES)
def test_defects_have_one_outcome_for_each_compression_and_worker_size(cluster, storage, case):
    make_files, max_record_count, max_file_count, expected = CASES[case]
    for name, content in {"a": make_csv("a"), **make_files()}.items():
        storage.write_file(f"raw/{name}.csv", content)
        storage.write_file(f"gzip/{name}.csv.gz", compress_gzip(content))
    options = ("--key", "id:int", "--max-bad-records", max_record_count, "--max-bad-files",
               max_file_count)
    outcomes = []
    for memory in ("16MiB", "512MiB"):
        [worker] = cluster.start(1, memory=memory)
        outcomes += [run_submission(cluster, [directory], f"{directory}-{memory}", options)
                     for directory in ("raw", "gzip")]
        worker.terminate()
    assert [outcome == outcomes[0] for outcome in outcomes] == [True] * 4
    if expected is None:
        assert {outcome.report["error"]["code"] for outcome in outcomes} == {"input_malformed"}
    else:
        assert (outcomes[0].omitted_names, len(outcomes[0].rejected_records)) == expected
    if case == "within_limit":
        assert outcomes[0].report["maps"]["total"] > outcomes[1].report["maps"]["total"]


def test_output_without_a_key_field_has_one_outcome_merged_or_mapped(cluster, storage):
    cluster.start(1, memory="64MiB")
    options = ("--key", "id,returned")
    map_counts = []
    for size_bytes in (100, 3_000_000):  # A reducer has no room for eight such records.
        records = [json.dumps({"id": name, "note": "n" * size_bytes}).encode() + b"\n"
                   for name in "ab"]
        storage.write_file(f"input-{size_bytes}/a.jsonl",
                           b'{"id": "a", "returned": 1}\n' + b"".join(records))
        # The only record with the second field is dropped.
        first = run_submission(cluster, [f"input-{size_bytes}"], f"first-{size_bytes}",
                               (*options, "--unique", "id", "--keep", "last"))
        merge = run_submission(cluster, [f"first-{size_bytes}"], f"merge-{size_bytes}", options)
        assert first.records == merge.records == b"".join(records), merge.report["error"]
        map_counts.append(merge.report["maps"]["total"])
    assert map_counts[0] == 0 < map_counts[1]


@pytest.mark.parametrize("record, is_rejected", [
    (b'x,"a note\nof two lines"\n', True), (b'x,"a note\n\nwith, two, commas"\n', True),
    (b'x,"crate\n2,pipe 2"\n', False), (b'1,a,"crate\n2,box\n3"\n', False)])
def test_bad_record_of_several_lines_is_rejected_unless_a_later_one_is_valid(cluster, storage,
                                                                             record, is_rejected):
    storage.write_file("input/a.csv", make_csv("a") + record + b"5,last\n")
    cluster.start(1)
    outcome = run_submission(cluster, ["input"], "output",
                             ("--key", "id:int", "--max-bad-records", 1))
    assert outcome.is_success == is_rejected
    assert is_rejected or "may be valid records" in outcome.report["error"]["message"]
