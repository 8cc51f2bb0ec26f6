"""A source column lets the log alone retract a file, and every reader omits its records."""

import json
import warnings

import numpy as np
import pytest

import rangesort
from support.datasets import REBUILD, Dataset, check_sorted_content, make_scans
from support.pending_files import keep_both_contents, run_step
from support.records import KEY

FIRST, SECOND = "2027-03-01", "2027-03-02"
REPLACE = ("--changed-files", "replace")


@pytest.fixture
def dataset(cluster):
    cluster.start(1)
    return Dataset(cluster, "--ranges", 3)


def read_manifest(dataset, name):
    return json.loads(dataset.storage.read_file(f"{dataset.root}/{name}/_manifest.json"))


def deliver_files(dataset, record_counts, extension="dat"):
    return [dataset.deliver_file(f"{FIRST}/{index:03}.{extension}", make_scans(count))
            for index, count in enumerate(record_counts)]


def withdraw_every_third_file(dataset, parts):
    """Archives the input first. Returns the remaining parts."""
    dataset.archive_input(FIRST)
    urls = [dataset.get_file_url(f"{FIRST}/{index:03}.*") for index in range(1, len(parts), 3)]
    dataset.run_command("withdraw", *dataset.get_cluster_options(), "--file", *urls)
    return [part for index, part in enumerate(parts) if index % 3 != 1]


def verify_dataset(dataset, *options):
    return json.loads(dataset.cluster.run_command("verify", dataset.url, "--json", *options).stdout)


@pytest.mark.all_storages
@pytest.mark.parametrize("compression", ["none", "zstd", "columns"])
def test_correction_needs_neither_the_old_bytes_nor_the_other_files(dataset, compression):
    first, old, last = deliver_files(dataset, [9000, 5000, 500])
    dataset.run_sync("--compression", compression)
    version = dataset.get_version()
    stored_paths = dataset.storage.list_files(f"sorted/{FIRST}")
    dataset.archive_input(FIRST)
    corrected = dataset.deliver_file(f"{FIRST}/001.dat", np.vstack([old[:4000], make_scans(100)]))
    [partition] = json.loads(dataset.run_sync(*REPLACE, "--json").stdout)["partitions"]
    assert (partition["action"], partition["record_count"]) == ("retract", 13600)
    assert read_manifest(dataset, f"{FIRST}-revision-1")["record_count"] == len(corrected)
    assert [path for path in dataset.storage.list_files(f"sorted/{FIRST}")
            if not path.endswith("/_superseded")] == stored_paths

    parts = [first, last, corrected]
    assert dataset.check_records(parts, "--strict") == ""
    dataset.check_records([first, old, last], "--as-of", version)
    check_sorted_content(b"".join(
        dataset.run_read("--as-of", dataset.get_version(), "--shard", f"{index}/3").stdout
        for index in range(3)), parts)
    parcel_id = old[-1, :20]
    dataset.check_records([part[(part[:, :20] == parcel_id).all(axis=1)] for part in parts],
                          "--key", "0x" + parcel_id.tobytes().hex())
    assert verify_dataset(dataset)["record_count"] == 13600
    assert verify_dataset(dataset, "--as-of", version)["record_count"] == 14500


@pytest.mark.parametrize(("record_counts", "extension"), [
    ([0, 40, 40] * 200, "dat"),  # A run has more than 256 files.
    ([20, 0, 30_000, 0, 300, 0, 150_000, 20], "dat"),  # A file has several splits.
    ([0, 150_000, 20, 300, 40_000, 0, 20], "dat.gz")])  # A split has several runs.
def test_column_identifies_the_files_of_any_split(dataset, record_counts, extension):
    record_counts = [count if index % 3 != 1 else count or 50
                     for index, count in enumerate(record_counts)]
    parts = deliver_files(dataset, record_counts, extension)
    dataset.run_sync()
    assert read_manifest(dataset, FIRST)["source_count"] == np.count_nonzero(record_counts)
    dataset.check_records(withdraw_every_third_file(dataset, parts))


def test_prepared_runs_get_the_indexes_of_the_final_input(dataset):
    parts = deliver_files(dataset, [0, 300, 300, 0, 300, 300])
    dataset.run_nightly(FIRST, "--prepare")
    for index in (0, 3):
        parts[index] = dataset.deliver_file(f"{FIRST}/{index:03}.dat")
    dataset.run_nightly(FIRST)
    dataset.check_records(withdraw_every_third_file(dataset, parts))


@pytest.mark.parametrize("compression", ["none", "zstd"])
def test_text_readers_omit_retracted_records(cluster, compression):
    cluster.start(1)
    dataset = Dataset(cluster)
    random = np.random.default_rng(1)
    files = [[b'%05d,"file %d\n%s"\n' % (key, index, b"x" * (300_000 if row == 9 else key % 90))
              for row, key in enumerate(random.integers(20_000, size=count))]
             for index, count in enumerate([9000, 9000, 30, 30, 30])]
    for index, records in enumerate(files):
        cluster.storage.write_file(f"scans/{FIRST}/{index:03}.csv",
                                   b"".join([b"id,note\n", *records]))
    cluster.run_command("dataset", "sync", *dataset.get_cluster_options(), "--output", dataset.url,
                        "--input", dataset.get_file_url("{partition}"), "--key", "id",
                        "--ranges", 2, "--compression", compression)
    live_records = sorted(sum(withdraw_every_third_file(dataset, files), []),
                          key=lambda record: record[:5])

    def read_records(*options):
        return dataset.run_read(*options).stdout.removeprefix(b"id,note\n")

    assert read_records() == b"".join(live_records)
    assert read_records("--from", "07000", "--to", "13000") == b"".join(
        record for record in live_records if b"07000" <= record < b"13000")
    assert b"".join(read_records("--as-of", dataset.get_version(), "--shard", f"{index}/5")
                    for index in range(5)) == b"".join(live_records)
    assert verify_dataset(dataset)["record_count"] == len(live_records)


@pytest.mark.all_storages
@pytest.mark.parametrize("damage", ["absent", "truncated", "flipped", "swapped"])
def test_damaged_column_fails_each_reader_that_needs_it(dataset, damage):
    parts = deliver_files(dataset, [3000, 3000, 3000])
    dataset.run_sync()
    version = dataset.get_version()
    withdraw_every_third_file(dataset, parts)
    path, other_path = (f"sorted/{FIRST}/{entry['sources']['path']}"
                        for entry in read_manifest(dataset, FIRST)["ranges"][:2])
    content = dataset.storage.read_file(path)
    dataset.storage.delete_file(path)
    if damage != "absent":
        dataset.storage.write_file(path, {
            "truncated": content[:-1], "flipped": bytes([content[0] ^ 1]) + content[1:],
            "swapped": dataset.storage.read_file(other_path).ljust(len(content))[:len(content)]
        }[damage])
    result = dataset.run_read(expected_status=1)
    assert result.stdout == b"" and path in result.stderr
    assert path in dataset.cluster.run_command("verify", dataset.url, expected_status=1).stderr
    dataset.check_records(parts, "--as-of", version)


def test_commit_writes_a_damaged_staged_column_again(cluster):
    gate = cluster.create_gate()
    [worker] = cluster.start(1, faults=gate.make_rule("verify.start"))
    dataset = Dataset(cluster, "--ranges", 1)
    parts = deliver_files(dataset, [500, 500])
    sync = dataset.start_sync()
    worker.wait_for_fault("verify.start", "block")
    [path] = (cluster.storage.root / "sorted").glob(f".{FIRST}.*/*.sources")
    path.write_bytes(path.read_bytes()[::-1])
    gate.open()
    assert sync.wait_for_exit() == 0
    assert cluster.run_client("status")["jobs"][0]["reduces"]["attempts"] == 2
    dataset.check_records(withdraw_every_third_file(dataset, parts))


@pytest.mark.usefixtures("storage_environment")
def test_no_other_path_returns_a_retracted_record(dataset, cluster):
    parts = deliver_files(dataset, [500, 500])
    dataset.run_sync()
    output_url = f"{dataset.url}/{FIRST}"
    [pinned_url] = dataset.run_read("--list-outputs").stdout.decode().split()
    [kept] = withdraw_every_third_file(dataset, parts)
    assert read_manifest(dataset, f"{FIRST}-revision-1")["format_version"] == 3
    check_sorted_content(cluster.run_command("read", output_url, "--strict").stdout, [kept])
    with warnings.catch_warnings(action="error"):
        output = rangesort.SortedOutput(dataset.url)
        check_sorted_content(b"".join(output.read_records()), [kept])
    for url in (dataset.url, output_url):
        assert "dataset compact" in cluster.run_command("ranges", url, expected_status=2).stderr
    cluster.run_command("read", pinned_url.partition("&")[0], expected_status=2)
    for url in (f"{output_url}/part-*", f"{output_url}/part-00000.dat"):
        assert "retracted" in cluster.run_command(
            "submit", *dataset.get_cluster_options(), "--input", url, "--key", KEY,
            "--output", cluster.storage.get_url("month"), expected_status=2).stderr


def test_output_gets_a_column_from_its_rebuild(dataset):
    parts = deliver_files(dataset, [500] * 6)
    dataset.run_sync(*REBUILD)
    assert "source_count" not in read_manifest(dataset, FIRST)
    dataset.run_sync("--corrections", "retract")
    corrected = dataset.deliver_file(f"{FIRST}/002.dat")
    dataset.run_sync(*REPLACE)
    assert dataset.get_status()["partitions"][0]["outputs"] == [f"{FIRST}-revision-1"]
    first, _, fourth, sixth = withdraw_every_third_file(dataset, parts)
    dataset.check_records([first, fourth, sixth, corrected])
    assert verify_dataset(dataset)["record_count"] == 2000


def test_rebuild_of_a_deleted_output_leaves_its_retracted_sources_out(dataset):
    kept, _ = deliver_files(dataset, [500, 500])
    dataset.run_sync()
    dataset.withdraw_file(f"{FIRST}/001.dat")
    for name in (f"{FIRST}-revision-1", FIRST):
        dataset.delete_output(name)
        dataset.run_sync("--rebuild", FIRST)
        dataset.check_records([kept])
        assert read_manifest(dataset, f"{FIRST}-revision-1")["format_version"] == 3
    dataset.cluster.run_command("ranges", dataset.url)


@pytest.mark.all_storages
def test_correction_of_a_last_copy_in_another_partition_retracts_its_source(dataset):
    original, copy = f"{FIRST}/a.dat", f"{SECOND}/copy.dat"
    old = dataset.deliver_file(copy, dataset.deliver_file(original))
    dataset.run_sync()
    corrected = dataset.deliver_file(original)
    keep_both_contents(dataset, original)
    new = dataset.deliver_file(copy)
    dataset.run_sync(*REPLACE, expected_status=4)
    dataset.check_records([old, corrected])
    run_step(dataset, copy, "replace")
    assert dataset.check_records([corrected, new]) == ""
    assert [partition["record_count"] for partition in dataset.get_status()["partitions"]] == [
        500, 500]


@pytest.mark.all_storages
def test_column_larger_than_its_buffer(cluster):
    """The column of the only range has 6.3 MB, so on S3 it takes several parts."""
    cluster.start(1)
    dataset = Dataset(cluster)
    parts = np.random.default_rng(1).integers(2**63, size=(65, 110_000)).astype(">u8")
    for index, part in enumerate(parts):
        dataset.deliver_file(f"{FIRST}/{index:03}.dat", part)
    cluster.run_command("dataset", "sync", *dataset.get_cluster_options(), "--output", dataset.url,
                        "--input", dataset.get_file_url("{partition}"), "--key", "0:8",
                        "--record-size", 8, "--ranges", 1)
    live_keys = np.sort(np.concatenate(withdraw_every_third_file(dataset, parts)))
    assert np.array_equal(np.frombuffer(dataset.run_read().stdout, ">u8"), live_keys)
