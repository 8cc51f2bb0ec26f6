"""The commands that report on a dataset or append an operator's declaration, and a damaged log."""

import json
import signal

import numpy as np
import pytest

from support.datasets import REBUILD, Dataset

pytestmark = pytest.mark.all_storages
FIRST, SECOND = "2027-03-01", "2027-03-02"


@pytest.fixture
def dataset(cluster):
    return Dataset(cluster)


def run_json(dataset, *arguments):
    return json.loads(dataset.run_command(*arguments, "--json").stdout)


def list_file_states(dataset, *options):
    return [(file["url"].removeprefix(dataset.get_file_url("")).lstrip("/"), file["state"])
            for file in run_json(dataset, "files", *options)["files"]]


def read_all_files(dataset):
    return {path: dataset.storage.read_file(path)
            for path in dataset.storage.list_files(dataset.root)}


def correct_file(dataset, path, *options):
    records = dataset.deliver_file(path)
    dataset.run_sync("--changed-files", "replace", *options)
    return records


def test_reports_follow_each_file_through_the_versions(dataset):
    kept = dataset.deliver_file(f"{FIRST}/a.dat")
    dataset.deliver_file(f"{FIRST}/b.dat")
    dataset.deliver_file(f"{FIRST}/c.dat")
    dataset.deliver_file(f"{SECOND}/copy.dat.gz", kept)
    dataset.run_sync()
    first_version = dataset.get_version()
    corrected = correct_file(dataset, f"{FIRST}/b.dat")
    dataset.withdraw_file(f"{FIRST}/c.dat")
    dataset.deliver_file(f"{SECOND}/cut.dat", cut_bytes=1)
    dataset.run_sync(expected_status=4)

    assert list_file_states(dataset) == [
        (f"{FIRST}/a.dat", "sorted"), (f"{FIRST}/b.dat", "replaced"),
        (f"{FIRST}/c.dat", "withdrawn"), (f"{FIRST}/b.dat", "sorted"),
        (f"{SECOND}/copy.dat.gz", "copy"), (f"{SECOND}/cut.dat", "pending")]
    assert list_file_states(dataset, "--as-of", first_version, "--partition", FIRST) == [
        (f"{FIRST}/{name}.dat", "sorted") for name in "abc"]
    assert f"of {dataset.get_file_url(FIRST)}/a.dat" in dataset.run_command("files").stdout.decode()

    first, second = dataset.get_status()["partitions"]
    assert (first["state"], first["record_count"], first["pending_files"]) == (
        "complete", len(kept) + len(corrected), [])
    assert [(file["url"], file["reason"]) for file in second["pending_files"]] == [
        (dataset.get_file_url(f"{SECOND}/cut.dat"), "omitted")]
    lines = dataset.run_command("status").stdout.decode().splitlines()
    assert [line.split()[:2] for line in lines[2:]] == [[FIRST, "complete"], [SECOND, "incomplete"]]
    assert "until you repair them" in lines[3] and "cut.dat" in lines[3]

    history = run_json(dataset, "history")["history"]
    assert {item["version"] for item in history} == set(range(dataset.get_version() + 1))
    assert [(item["added_record_count"], item["removed_record_count"], item["retracted_files"])
            for item in history if item["output"] and item["partition"] == FIRST] == [
        (1500, 0, []), (500, 500, [dataset.get_file_url(f"{FIRST}/b.dat")]),
        (0, 500, [dataset.get_file_url(f"{FIRST}/c.dat")])]


def test_acknowledgement_ends_a_report_until_the_file_changes(dataset):
    records = dataset.deliver_file(f"{FIRST}/a.dat")
    dataset.run_sync()
    dataset.deliver_file(f"{FIRST}/cut.dat", cut_bytes=1)
    dataset.run_sync(expected_status=4)
    version = dataset.get_version()
    files = ["--file", dataset.get_file_url("*/cut.*")]
    refusal = dataset.run_command("acknowledge", *files, "--file",
                                  dataset.get_file_url(f"{FIRST}/a.dat"), expected_status=2)
    assert "a.dat matches no pending file" in refusal.stderr and dataset.get_version() == version
    for _ in range(2):
        assert run_json(dataset, "acknowledge", *files)["version"] == version + 1
    dataset.run_sync()
    assert dataset.check_records([records]) == ""
    repaired = dataset.deliver_file(f"{FIRST}/cut.dat")
    dataset.run_sync()
    dataset.check_records([records, repaired])


def test_restored_file_is_sorted_once(dataset):
    parts = [dataset.deliver_file(f"{FIRST}/{name}.dat") for name in "ab"]
    dataset.run_sync()
    files = ["--file", dataset.get_file_url(f"{FIRST}/b.dat")]
    assert "no withdrawn" in dataset.run_command("restore", *files, expected_status=2).stderr
    dataset.withdraw_file(f"{FIRST}/b.dat")
    dataset.run_sync()
    dataset.check_records(parts[:1])
    dataset.run_command("restore", *files)
    assert "b.dat" in dataset.check_records(parts[:1])
    for _ in range(2):
        dataset.run_sync()
        assert dataset.check_records(parts) == ""
        assert run_json(dataset, "restore", *files)["restored"] == []


def test_vacuum_deletes_only_released_files_after_the_retention(dataset):
    expired = dataset.deliver_file(f"{FIRST}/a.dat")
    expired = np.vstack([expired, dataset.deliver_file(f"{FIRST}/b.dat")])
    replaced = dataset.deliver_file(f"{SECOND}/a.dat")
    dataset.run_sync()
    version = dataset.get_version()
    corrected = correct_file(dataset, f"{SECOND}/a.dat", *REBUILD)
    dataset.run_command("expire", "--partition", "2026-*", expected_status=2)
    assert run_json(dataset, "expire", "--partition", FIRST, "--dry-run")["expired"] == [FIRST]
    dataset.check_records([expired, corrected])
    dataset.run_command("expire", "--partition", FIRST)
    dataset.storage.write_file(f"sorted/{SECOND}/notes.txt", b"not part of the output")

    assert run_json(dataset, "vacuum")["deleted"] == []
    assert run_json(dataset, "vacuum", "--retention", "0s", "--dry-run")["deleted"] == [
        FIRST, SECOND]
    dataset.check_records([expired, replaced], "--as-of", version)
    assert run_json(dataset, "vacuum", "--retention", "0s")["deleted"] == [FIRST, SECOND]
    assert [path for path in dataset.storage.list_files("sorted")
            if path.split("/")[1] in (FIRST, SECOND)] == [f"sorted/{SECOND}/notes.txt"]
    assert dataset.run_read("--as-of", version, expected_status=1).stdout == b""
    dataset.deliver_file(f"{SECOND}/sent-again.dat", expired[:500])
    dataset.run_sync()
    dataset.check_records([corrected])


@pytest.mark.parametrize("fault", ["dataset.before_vacuum=kill@1", "dataset.after_vacuum=kill@1",
                                   "vacuum.delete=kill@2", "dataset.before_vacuum=kill@2"])
def test_next_vacuum_finishes_a_killed_one(dataset, fault):
    dataset.deliver_file(f"{FIRST}/a.dat")
    dataset.run_sync()
    corrected = correct_file(dataset, f"{FIRST}/a.dat", *REBUILD)
    process = dataset.cluster.start_process("dataset", "vacuum", dataset.url, "--retention", "0s",
                                            faults=fault)
    assert process.wait_for_exit() == -signal.SIGKILL
    dataset.check_records([corrected])
    assert run_json(dataset, "vacuum", "--retention", "0s")["deleted"] == [FIRST]
    assert list(dataset.storage.list_files(f"sorted/{FIRST}")) == []
    dataset.check_records([corrected])


def test_vacuum_spares_a_path_that_a_rebuild_has_taken(dataset):
    records = dataset.deliver_file(f"{FIRST}/a.dat")
    dataset.run_sync()
    dataset.delete_output(FIRST)
    assert "--rebuild" in dataset.get_status()["partitions"][0]["problems"][0]
    dataset.run_sync("--rebuild", FIRST)
    assert run_json(dataset, "vacuum", "--retention", "0s")["deleted"] == []
    dataset.check_records([records])


def test_open_transaction_is_reported_and_blocks_expiry_until_its_abort(dataset):
    records = dataset.deliver_file(f"{FIRST}/a.dat")
    assert dataset.start_sync(faults="dataset.after_begin=kill").wait_for_exit() == -signal.SIGKILL
    assert "open transaction" in dataset.get_status()["partitions"][0]["problems"][0]
    refusal = dataset.run_command("expire", "--partition", FIRST, expected_status=2)
    assert "open transaction" in refusal.stderr
    assert run_json(dataset, "abort")["aborted"] == [FIRST]
    assert run_json(dataset, "abort")["aborted"] == []
    dataset.run_sync()
    dataset.check_records([records])


@pytest.mark.parametrize("version, edit, expected_status, expected_message", [
    (2, lambda content: content.replace(b"job_id", b"job_ie"), 1, "entry_checksum does not match"),
    (2, lambda content: content[:100], 1, "not a valid JSON"),
    (-1, lambda content: b"", 1, "not a valid JSON"),
    (-1, lambda content: content.replace(b'version": 1,', b'version": 2,', 1), 2,
     "format_version=2 is newer"),
    (2, None, 1, "it is missing"),
    (0, None, 1, "it is missing"),
], ids=["changed", "cut", "empty", "newer", "missing", "no-marker"])
def test_damaged_log_stops_every_command_and_loses_nothing(dataset, version, edit, expected_status,
                                                           expected_message):
    records = dataset.deliver_file(f"{FIRST}/a.dat")
    dataset.run_sync()
    late = dataset.deliver_file(f"{FIRST}/b.dat")
    path = sorted(dataset.storage.list_files("sorted/_dataset/log"))[version]
    content = dataset.storage.read_file(path)
    dataset.storage.delete_file(path)
    if edit:
        dataset.storage.write_file(path, edit(content))
    files = read_all_files(dataset)
    output_url = f"{dataset.url}/{FIRST}"
    for arguments in (dataset.get_sync_arguments(), ["read", dataset.url], ["read", output_url],
                      ["verify", dataset.url], ["dataset", "status", dataset.url],
                      ["dataset", "vacuum", dataset.url, "--retention", "0s"]):
        result = dataset.cluster.run_command(*arguments, expected_status=expected_status)
        assert path in result.stderr and expected_message in result.stderr, arguments
        assert result.stdout == b""
    assert read_all_files(dataset) == files
    dataset.storage.write_file(path, content)
    dataset.run_sync()
    dataset.check_records([records, late])


@pytest.mark.all_storages
def test_partition_that_expires_unsorted_gives_up_only_its_present_files(nights):
    nights.add_files("2027-03-01/a.dat")
    nights.deliver_file("2027-03-02/good.dat")
    nights.deliver_file("2027-03-02/good.dat.bak")
    nights.run_sync(expected_status=2)
    nights.delete_file("2027-03-02/good.dat.bak")
    nights.deliver_file("2027-03-02/bad.dat", cut_bytes=1)
    nights.run_command("expire", "--partition", "2027-03-02")
    nights.run_sync()
    nights.deliver_file("2027-03-02/late.dat")
    nights.run_sync(expected_status=4)
    assert nights.list_pending_urls() == [nights.get_file_url("2027-03-02/late.dat")]
    nights.deliver_file("2027-03-02/good.dat")
    assert "expired: file_count=2" in nights.run_sync(expected_status=4).stderr
    nights.check_expected_files()
