"""A cut, grown or recompressed copy of a range of an excluded output has only its first records."""

import numpy as np
import pytest

from support.checker import read_manifest
from support.inputs import InputTree
from support.records import RECORD_SIZE


@pytest.fixture
def tree(cluster):
    """Has the output `day` of 3 ranges, and the records of its second as `range`."""
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat", "in/b.dat", "added", record_count=500)
    job = tree.sort(["in"], "day", ["in/a.dat", "in/b.dat"], ["--ranges", 3])
    content = tree.storage.read_file(f"day/{read_manifest(job)['ranges'][1]['path']}")
    tree.records["range"] = np.frombuffer(content, np.uint8).reshape(-1, RECORD_SIZE)
    return tree


def get_options(tree):
    return ["--exclude-sorted", tree.get_url("day")]


@pytest.mark.all_storages
def test_changed_copies_of_a_range_are_refused(tree):
    records = tree.records["range"]
    copies = {"in/cut.dat": records[:100], "in/cut.dat.gz": records[:120],
              "in/grown.dat": np.vstack([records, tree.records["added"]])}
    for path, copy in copies.items():
        tree.write_records(path, copy)
    tree.check_refusal(["in"], *(f"{tree.get_url(path)}: has records of" for path in copies),
                       options=get_options(tree))
    tree.sort(["in"], "kept", sorted(copies), [*get_options(tree), "--duplicate-files", "keep"])


def test_file_that_shares_only_its_first_record_with_a_range_is_sorted(tree):
    tree.write_records("in/late.dat", np.vstack([tree.records["range"][:1], tree.records["added"]]))
    tree.sort(["in"], "day-late-1", ["in/late.dat"], get_options(tree))


@pytest.mark.parametrize("name, size_bytes", [("c.dat.part", 5000), ("c.dat", 5050)])
def test_unfinished_copy_of_a_range_stays_a_bad_file(tree, name, size_bytes):
    tree.storage.write_file(f"in/{name}", tree.records["range"].tobytes()[:size_bytes])
    tree.write_files("in/late.dat")
    job = tree.create_job(["in"], "day-late-1", options=[*get_options(tree), "--max-bad-files", 1])
    tree.submit(job, expected_status=None)
    manifest = read_manifest(job)
    assert manifest["record_count"] == 50
    assert [file["url"] for file in manifest["omitted_files"]] == [tree.get_url(f"in/{name}")]
