"""No name makes a job drop records silently, or sort what only describes them."""

import json

import numpy as np
import pytest

from support.inputs import InputTree

BOOKKEEPING_PATHS = [
    "_SUCCESS", "_temporary/0/part-1", ".a.dat.crc", ".DS_Store", "._a.dat", "._a.dat.md5",
    ".nfs0000000001a2b3c400000007", ".b.dat.Xy12Zq", ".b.dat.part", ".a.dat.swp", "_committed_17",
    "_dataset/log/00000000000000000000.json", ".rangesort-root", ".git/HEAD", "__MACOSX/._a.dat",
    ".bashrc", ".profile", ".ssh/authorized_keys", "_b.dat.tmp", "._SUCCESS.crc"]


@pytest.fixture
def tree(cluster):
    cluster.start(1)
    return InputTree(cluster)


@pytest.mark.all_storages
def test_partitions_are_sorted_and_bookkeeping_is_skipped(tree):
    paths = ["in/a.dat", "in/depot=b/_day=1/b.dat"]
    tree.write_files(*paths, *(f"in/{path}" for path in BOOKKEEPING_PATHS))
    for path in ("in/_FLAG", "in/.x/empty.dat", "in/a.dat.done"):
        tree.storage.write_file(path, b"")
    tree.sort(["in"], "directory", paths)
    tree.sort(["in/*"], "glob", paths, ["--include", "*"])
    tree.sort(["in/depot*/*/*.dat"], "deep-glob", paths[1:])


@pytest.mark.all_storages
@pytest.mark.parametrize("path, name", [
    ("in/_b.dat", "_b.dat"), ("in/.b.dat", ".b.dat"), ("in/.x/y/b.dat", ".x"),
    ("in/_data/b.dat", "_data"), ("in/.scans.202703", ".scans.202703"),
    ("in/_batch.ready/b.dat", "_batch.ready"), ("in/.depot.Berlin/b.dat", ".depot.Berlin"),
    ("in/_temporary_depot/b.dat", "_temporary_depot"), ("in/_started_1.dat", "_started_1.dat"),
    *((f"in/{name}", name) for name in (
        ".depot.Berlin", ".b.dat.part01", "_started_depot1")),
    ("in/_depot.old/b.dat", "_depot.old")])
def test_other_hidden_data_is_a_bad_file(tree, path, name):
    tree.write_files(path, "in/a.dat")
    for url in ("in", "in/*"):
        tree.check_refusal([url], f"{path}: the name {name} is hidden", "--include", "--exclude")
    tree.sort(["in"], "included", [path, "in/a.dat"], ["--include", name])
    tree.sort(["in"], "excluded", ["in/a.dat"], ["--exclude", name])
    tree.sort([f"in/{name}"], "named", [path])
    tree.sort(["in"], "omitted", ["in/a.dat"], ["--max-bad-files", 1])
    [omitted_file] = json.loads(tree.last_result.stdout)["omitted_files"]
    assert omitted_file["url"] == tree.get_url(path)


@pytest.mark.parametrize("name", ["_b.dat.ready", ".b.dat.done", "_b.json", "_depot.save"])
def test_hidden_name_with_the_suffix_of_a_description_or_backup_is_not_skipped(tree, name):
    tree.write_files(f"in/{name}", "in/a.dat")
    tree.check_refusal(["in"], f"in/{name}: ", "--include", "--exclude")
    tree.sort(["in"], "included", [f"in/{name}", "in/a.dat"], ["--include", name])
    tree.sort(["in"], "excluded", ["in/a.dat"], ["--exclude", name])


def test_glob_does_not_pass_over_a_hidden_directory_with_matches(tree):
    tree.write_files("in/a/1.dat", "in/_b/1.dat", "in/_c/other.bin")
    assert "_c" not in tree.check_refusal(["in/*/*.dat"], "_b/1.dat: the name _b is hidden")


@pytest.mark.parametrize("name", ["a.dat.sig", "a.dat.blake3", "a.json", "README", "checksums.txt",
                                  "delivery.done", "SHA256SUMS.gpg"])
def test_description_of_whole_records_is_a_bad_file(tree, name):
    tree.write_files("in/a.dat")
    tree.write_files(f"in/{name}", record_count=1)
    tree.check_refusal(["in"], f"{name}: its name indicates a description")
    tree.sort(["in"], "excluded", ["in/a.dat"], ["--exclude", name])
    tree.sort(["in"], "included", sorted(tree.records), ["--include", name])


def test_data_with_a_further_extension_is_sorted(tree):
    tree.write_files("in/a.dat", "in/manifest.dat", "in/part-0", record_count=100)
    tree.write_files("in/a.dat.1", "in/a.dat.gz", "in/part-0.dat")
    tree.sort(["in"], "output", sorted(tree.records))


def test_hidden_file_is_data_if_its_extension_is_included(tree):
    tree.write_files("in/_b.dat.ready", "in/a.dat.ready")
    tree.sort(["in"], "output", sorted(tree.records), ["--include", "*.ready"])


def write_text_record(tree, path, text):
    tree.write_records(path, np.frombuffer(text.encode().rjust(99) + b"\n", np.uint8)[None])


@pytest.mark.all_storages
def test_file_that_names_another_is_a_description_under_any_name(tree):
    paths = ["in/a.dat", "in/b.dat", "in/depot/c.dat", "in/part-0"]
    tree.write_files(*paths)
    write_text_record(tree, "in/b.dat", f"{'0' * 32} b.dat absent.dat")
    texts = {"hashes.txt": f"{'0' * 64}  ./depot/c.dat", "x.b3": f"{'0' * 64} *part-0",
             "delivery.trg": 'file="C:\\export\\a.dat";records=50'}
    for name, text in texts.items():
        write_text_record(tree, f"in/{name}", text)
    tree.check_refusal(["in"], *(f"{name}: its start names the file" for name in texts))
    tree.sort(["in"], "omitted", paths, ["--max-bad-files", len(texts)])
    tree.sort(["in"], "included", sorted(tree.records), ["--include", "*"])
