"""--exclude-sorted applies the rule for duplicates to sources that have no recorded digest."""

import os

import numpy as np
import pytest

from support.inputs import InputTree, convert_input_list_to_release_1_0


@pytest.fixture
def tree(cluster):
    cluster.start(1)
    created = InputTree(cluster)
    created.write_files("in/a.dat", record_count=200)
    convert_input_list_to_release_1_0(created.sort(["in"], "day", ["in/a.dat"]))
    return created


def check_only_copy_is_refused(tree, path, records, cause):
    options = ["--exclude-sorted", tree.get_url("day")]
    tree.write_records(f"copy/{path}", records)
    tree.check_refusal(["copy"], f"{tree.get_url('copy/' + path)}: {cause}", options=options,
                       output="day-late-1")
    tree.write_files(f"late/{path}", record_count=201)
    tree.sort(["late"], "day-late-1", [f"late/{path}"], options)


@pytest.mark.parametrize("change", ["corrected", "grown", "truncated"])
def test_changed_copy_of_a_readable_source_is_refused(tree, change):
    tree.write_files("added", record_count=1)
    original, added = tree.records["in/a.dat"], tree.records["added"]
    parts = {"corrected": [added, original[1:]], "grown": [original, added],
             "truncated": [original[:100]]}[change]
    check_only_copy_is_refused(tree, "b.dat", np.vstack(parts), "has changed")


@pytest.mark.parametrize("extension", ["gz", "zst"])
def test_moved_and_compressed_source_is_refused(tree, extension):
    records = tree.records["in/a.dat"]
    tree.storage.delete_directory("in")
    check_only_copy_is_refused(tree, f"a.dat.{extension}", records, "may have changed")


@pytest.mark.parametrize("name", ["a.dat", "a.dat.gz"])
def test_source_that_moved_within_its_input_is_refused(tree, name):
    path, options = f"in/done/{name}", ["--exclude-sorted", tree.get_url("day")]
    tree.write_records(path, tree.records["in/a.dat"])
    os.utime(tree.storage.root / path, (1_000_000_000, 1_000_000_000))
    tree.storage.delete_file("in/a.dat")
    tree.check_refusal(["in"], f"{tree.get_url(path)}: may have changed", options=options,
                       output="late")
    tree.storage.delete_file(path)
    tree.write_files(path, record_count=201)
    tree.sort(["in"], "late", [path], options)
