"""`verify` compares a dataset's outputs with its log, its source tables and its input."""

import json

import pytest

from test_dataset_read import FIRST, SECOND, History


def run_verify(history, url, *options, expected_status=0):
    return json.loads(history.cluster.run_command("verify", url, *options, "--json",
                                                  expected_status=expected_status).stdout)


@pytest.mark.all_storages
def test_selected_version_is_verified(cluster):
    history = History(cluster)
    root = history.dataset.url
    for arguments, record_count in [([root], 2000), ([root, "--partition", FIRST], 1500),
                                    ([history.get_url("*-02")], 500),
                                    ([root, "--as-of", history.first_version], 1500)]:
        report = run_verify(history, *arguments)
        assert report["record_count"] == report["input_record_count"] == record_count
        assert report["checksum"] == report["input_checksum"] and report["warnings"] == []
    history.correct_file()
    assert run_verify(history, root)["version"] == history.dataset.get_version()
    run_verify(history, root, "--as-of", history.version, "--output-only")
    # The log has recorded the file's new content, so its logged totals stand for the old one.
    assert run_verify(history, root, "--as-of", history.version)["input_absent_file_count"] == 1
    history.dataset.deliver_file(f"{FIRST}/b.dat")
    run_verify(history, root, "--as-of", history.version, expected_status=1)


def test_named_input_needs_each_source_and_no_unknown_file(cluster, storage):
    history = History(cluster)
    dataset = history.dataset
    dataset.deliver_file(f"{SECOND}/copy.dat.gz", history.a)
    dataset.deliver_file(f"{SECOND}/bad.dat", cut_bytes=1)
    dataset.deliver_file(f"{SECOND}/withdrawn.dat")
    dataset.run_sync("--max-bad-files", 1, expected_status=4)
    dataset.withdraw_file(f"{SECOND}/withdrawn.dat", expected_status=None)
    (storage.root / "scans").rename(storage.root / "archive")
    report = run_verify(history, dataset.url)
    assert report["input_absent_file_count"] == report["input_file_count"] == 4
    option = ("--input", storage.get_url("archive"))
    for url, record_count in [(dataset.url, 2000), (history.get_url(f"{FIRST}-late-1"), 500)]:
        assert run_verify(history, url, *option)["input_record_count"] == record_count

    storage.delete_file(f"archive/{FIRST}/a.dat")  # Its copy has the same records.
    run_verify(history, dataset.url, *option)
    storage.write_file("archive/unknown.dat", history.a[1:].tobytes())
    assert run_verify(history, dataset.url, *option,
                      expected_status=1)["input_record_count"] == 2499
    for path in ("unknown.dat", f"{FIRST}/b.dat"):
        storage.delete_file(f"archive/{path}")
    assert run_verify(history, dataset.url, *option,
                      expected_status=1)["input_record_count"] == 1500


@pytest.mark.parametrize("damage", ["range", "output", "source table"])
def test_damage_is_a_problem(cluster, storage, damage):
    history = History(cluster)
    if damage == "output":
        history.dataset.delete_output(SECOND)
    paths = {"range": [f"sorted/{SECOND}/part-00000.dat"], "output": [],
             "source table": storage.list_files("sorted/_dataset/sources")}[damage]
    for path in paths:
        storage.write_file(path, storage.read_file(path)[:-1] + b"!")
    report = run_verify(history, history.dataset.url, "--output-only", expected_status=1)
    assert ("_dataset/sources" if damage == "source table" else SECOND) in report["problems"][0]
    assert report["record_count"] >= 1500
