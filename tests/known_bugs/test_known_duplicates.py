"""Grown copies that no digest identifies, and copies whose holder's fate is unknown."""

import numpy as np

from support.inputs import InputTree
from support.known_bug import expect_bug, mark_known_bug


@mark_known_bug(53)
def test_grown_copy_of_one_record_is_refused(cluster):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat", record_count=1)
    tree.write_files("added")
    parts = [tree.records["in/a.dat"], tree.records["added"]]
    tree.write_records("in/b.dat", np.vstack(parts))
    result = tree.submit(tree.create_job(["in"]), expected_status=None)
    assert result.returncode == 0 or b"input_duplicate" in result.stdout
    with expect_bug():
        assert result.returncode == 1


@mark_known_bug(13)
def test_copy_is_sorted_once_a_holder_without_other_files_is_sorted_again(cluster):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/1/a.dat", "in/2/b.dat")
    tree.sort(["in/1"], "sorted/1", ["in/1/a.dat"])
    tree.move_file("in/1/a.dat", "in/2/a.dat")
    tree.sort(["in/2"], "sorted/2", ["in/2/b.dat"], ["--exclude-sorted", tree.get_url("sorted/1")])
    tree.storage.delete_directory("sorted/1")
    tree.write_files("in/1/c.dat")
    tree.sort(["in/1"], "sorted/1", ["in/1/c.dat"])
    job = tree.create_job(["in/2"], "sorted/2-late-1",
                          options=["--exclude-sorted", tree.get_url("sorted/2")])
    result = tree.submit(job, expected_status=None)
    assert result.returncode == 0 or b"may already be sorted" in result.stdout
    with expect_bug():
        assert result.returncode == 0
