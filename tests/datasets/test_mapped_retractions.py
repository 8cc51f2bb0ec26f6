"""Jobs that must map a dataset's outputs omit their retracted records."""

import json
import random

import numpy as np
import pytest

from support.checker import check_no_output, read_manifest
from support.datasets import Dataset
from support.process import wait_until
from support.records import KEY, Job, make_records, sort_records
from support.text_outputs import KEYS, encode_rows, get_order, make_scans

OTHER_KEY = "40:10"


def create_records(cluster, *options, record_count=20_000):
    """Returns a dataset and each file's records. The keys of `b` and of `d` are adjacent, so that
    some ranges and runs have no other records."""
    dataset, parts = Dataset(cluster, *options), {}
    for index, name in enumerate("abcd"):
        records = make_records(record_count, seed=10 * index)
        records[:, 0] = ord("a" if name == "c" else name)
        parts[name] = dataset.deliver_file(f"day/{name}.dat", records)
    dataset.run_sync()
    return dataset, parts


def withdraw_files(dataset, parts, names, extension="dat"):
    for name in names:
        dataset.withdraw_file(f"day/{name}.{extension}")
        del parts[name]


def make_job(dataset, parts, *options):
    records = np.vstack([np.empty((0, 100), np.uint8), *parts.values()])
    return Job(dataset.storage, sort_records(records, KEY), (dataset.root,), "by-other-key",
               key=OTHER_KEY, options=options)


def check_job(job):
    content = job.storage.read_file
    records = np.frombuffer(b"".join(content(f"{job.output}/{entry['path']}")
                                     for entry in read_manifest(job)["ranges"]), np.uint8)
    assert np.array_equal(records.reshape(-1, 100), sort_records(job.records, OTHER_KEY))


@pytest.mark.all_storages
@pytest.mark.parametrize("compression", ["none", "zstd"])
@pytest.mark.parametrize("names", ["c", "bcd", "abcd"])
def test_job_with_another_key(cluster, compression, names):
    cluster.start(2)
    dataset, parts = create_records(cluster, "--compression", compression, "--ranges", 7)
    withdraw_files(dataset, parts, names)
    job = make_job(dataset, parts, "--allow-empty", "--expect-records", 20_000 * len(parts))
    cluster.run_client("submit", *job.get_options(), "--dry-run")
    assert cluster.run_job(job)["maps"]["total"] > 0
    check_job(job)
    assert read_manifest(job)["retracted_input"]["record_count"] == 20_000 * len(names)
    cluster.run_job(job)


@pytest.mark.parametrize("compression", ["none", "zstd"])
def test_lost_runs_are_recomputed_without_retracted_records(cluster, compression):
    cluster.start(1, memory="16MiB")
    dataset, parts = create_records(cluster, "--compression", compression, "--ranges", 1,
                                    record_count=100_000)
    withdraw_files(dataset, parts, "cd")
    cluster.workers[0].destroy()
    gate = cluster.create_gate()
    holder = cluster.start_worker(memory="16MiB", faults=gate.make_rule("reduce.start", 9))
    job = make_job(dataset, parts, "--ranges", 12)
    job_id = cluster.submit_job(job)
    cluster.wait_for_status(job_id, lambda status: status["reduces"]["completed"] == 8)
    assert len(holder.list_run_files()) > 1
    holder.destroy()
    cluster.start_worker(memory="16MiB")
    assert cluster.wait_for_job(job_id)["maps"]["reruns"] > 0
    check_job(job)


def test_retraction_during_the_maps_is_applied(cluster):
    gate = cluster.create_gate()
    gate.open()
    cluster.start(2, faults=gate.make_rule("map.done"))
    dataset, parts = create_records(cluster)
    gate.close()
    block_count = cluster.count_faults("map.done", "block")
    job_id = cluster.submit_job(make_job(dataset, parts, "--priority", -1))
    wait_until(lambda: cluster.count_faults("map.done", "block") > block_count, "a map has read")
    withdraw_files(dataset, parts, "c")
    gate.open()
    cluster.wait_for_job(job_id)
    check_job(make_job(dataset, parts))


@pytest.mark.parametrize("key", [KEY, OTHER_KEY])
def test_finished_job_is_refused_after_a_retraction(cluster, key):
    cluster.start(1)
    dataset, parts = create_records(cluster, record_count=500)
    for name in "bc":
        job = make_job(dataset, parts).replace(key=key, output=f"before-{name}")
        for _ in range(2):
            cluster.run_job(job)
        withdraw_files(dataset, parts, name)
        assert "retracted" in cluster.run_job(job, expected_status=2)["error"]["message"]


def test_damaged_source_column_fails_the_maps(cluster, storage):
    cluster.start(1)
    dataset, parts = create_records(cluster)
    withdraw_files(dataset, parts, "c")
    path = "sorted/day/_sources-00000.bin"
    content = storage.read_file(path)
    storage.write_file(path, bytes([content[0] ^ 1]) + content[1:])
    job = make_job(dataset, parts)
    assert path in cluster.run_job(job, expected_status=1)["error"]["message"]
    check_no_output(job)
    storage.write_file(path, content)
    cluster.run_job(job)
    check_job(job)


def test_dataset_refuses_range_files_with_retracted_records(cluster):
    cluster.start(1)
    dataset, parts = create_records(cluster)
    withdraw_files(dataset, parts, "c")
    other = Dataset(cluster, root="other", input_directory="sorted")
    result = other.run_sync("--partition", "day", expected_status=2)
    assert "retracted" in result.stderr and other.list_outputs() == []


@pytest.mark.parametrize("format_name,compression", [("csv", "none"), ("jsonl", "zstd")])
def test_text_with_long_records(cluster, storage, format_name, compression):
    """The outputs of `d` and of `gh` are external runs, and the others are mapped."""
    cluster.start(2, memory="64MiB")
    dataset, rows = Dataset(cluster), {}
    arguments = [{KEY: KEYS[format_name]}.get(part, part) for part in
                 dataset.get_sync_arguments("--ranges", 2, "--compression", compression)]
    for names in ("abc", "d", "ef", "gh"):
        for name in names:
            rows[name] = make_scans(random.Random(name), 8000, large_note_count=name in "bceg")
            if name in "bce":  # A reducer has no room for eight such records.
                rows[name].append((name, 1, "x" * 3_000_000))
            storage.write_file(dataset.get_file_path(f"day/{name}.{format_name}"),
                               encode_rows(format_name, rows[name]))
        cluster.run_command(*arguments)
    for names in ("bh", "f", "d"):
        withdraw_files(dataset, rows, names, format_name)
        ordered_rows = sorted(sum(rows.values(), []), key=get_order)
        expected = encode_rows(format_name, ordered_rows)
        url = storage.get_url(names)
        result = dataset.run_command("export", "--json", "--output", url,
                                     *dataset.get_cluster_options())
        assert json.loads(result.stdout)["maps"]["total"] > 0
        assert cluster.run_command("read", url).stdout == expected
        cluster.run_client("submit", "--input", dataset.url, "--output", f"{url}-by-note",
                           "--key", "note")
        assert cluster.run_command("read", f"{url}-by-note").stdout == encode_rows(
            format_name, sorted(ordered_rows, key=lambda row: row[2]))
        dataset.run_command("compact", "--ranges", 3, *dataset.get_cluster_options())
        assert dataset.run_read().stdout == expected
        assert dataset.get_status()["partitions"][0]["output_count"] == 1
    cluster.run_command("verify", dataset.url)


def test_outputs_beyond_the_memory_of_a_reducer_are_mapped(cluster, storage):
    """Each output has a record of 100 kB, so that its stream needs 800 kB."""
    cluster.start(2, memory="16MiB")
    dataset, rows = Dataset(cluster), {}
    arguments = [{KEY: KEYS["csv"]}.get(part, part) for part in
                 dataset.get_sync_arguments("--ranges", 2)]
    for index in range(7):
        for name in (f"kept-{index}", f"withdrawn-{index}"):
            rows[name] = [*make_scans(random.Random(name), 2000), (name, 1, "x" * 100_000)]
            storage.write_file(dataset.get_file_path(f"day/{name}.csv"),
                               encode_rows("csv", rows[name]))
        cluster.run_command(*arguments)
    dataset.withdraw_file("day/withdrawn-*.csv")
    rows = {name: file_rows for name, file_rows in rows.items() if name.startswith("kept")}
    expected = encode_rows("csv", sorted(sum(rows.values(), []), key=get_order))
    url = storage.get_url("month")
    result = dataset.run_command("export", "--json", "--output", url,
                                 *dataset.get_cluster_options())
    assert json.loads(result.stdout)["maps"]["total"] > 0
    assert cluster.run_command("read", url).stdout == expected
    dataset.run_command("compact", *dataset.get_cluster_options())
    withdraw_files(dataset, rows, ["kept-2"], "csv")
    assert dataset.run_read().stdout == encode_rows(
        "csv", sorted(sum(rows.values(), []), key=get_order))
