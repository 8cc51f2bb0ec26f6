"""Grown copies that no digest identifies, and copies whose holder's fate is unknown."""

import re

import numpy as np
import pytest
import xxhash

from support.checker import read_manifest
from support.inputs import InputTree, convert_input_list_to_release_1_1
from support.known_bug import expect_bug, mark_known_bug


def convert_input_list_to_release_1_2(job):
    path = f"{job.output}/{read_manifest(job)['input_list']}"
    content, count = re.subn(rb',"tail_checksum":"\w*"', b"", job.storage.read_file(path)[:-20])
    assert count > 0
    job.storage.write_file(path, content + xxhash.xxh3_64_hexdigest(content).encode() + b'"\n}\n')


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


@mark_known_bug(53)
@pytest.mark.parametrize("case", ["both_ends", "short_original", "long_filler"])
def test_copy_with_another_head_and_tail_is_refused(cluster, case):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("shared", "head", "tail")
    shared, head, tail = (tree.records[name] for name in ("shared", "head", "tail"))
    filler = np.repeat(head[:1], 2100, axis=0)
    original, copy = {"both_ends": ([shared], [head, shared, tail]),
                      "short_original": ([shared[:15]], [head, shared[:15]]),
                      "long_filler": ([filler, shared], [filler, shared, tail])}[case]
    tree.write_records("in/a.dat", np.vstack(original))
    tree.write_records("in/b.dat", np.vstack(copy))
    result = tree.submit(tree.create_job(["in"]), expected_status=None)
    assert result.returncode == 0 or b"input_duplicate" in result.stdout
    with expect_bug():
        assert result.returncode == 1


@mark_known_bug(53)
@pytest.mark.parametrize("original", ["range", "source_of_release_1_2"])
def test_late_copy_that_grew_at_its_start_is_refused(cluster, original):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat", "head")
    job = tree.sort(["in"], "night", ["in/a.dat"], ["--ranges", 1])
    path = f"night/{read_manifest(job)['ranges'][0]['path']}"
    if original == "source_of_release_1_2":
        convert_input_list_to_release_1_2(job)
        path = "in/a.dat"
    tree.storage.write_file("in/b.dat",
                            tree.records["head"].tobytes() + tree.storage.read_file(path))
    options = ["--exclude-sorted", tree.get_url("night")]
    result = tree.submit(tree.create_job(["in"], "night-late-1", options=options), None)
    assert result.returncode == 0 or b"--duplicate-files keep" in result.stdout
    with expect_bug():
        assert result.returncode != 0


@mark_known_bug(53)
def test_cut_copy_of_a_range_that_starts_with_filler_is_refused(cluster):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("scans", record_count=500)
    filler = np.full((20, 100), ord(" "), np.uint8)
    tree.write_records("in/a.dat", np.vstack([tree.records["scans"], filler]))
    job = tree.sort(["in"], "night", ["in/a.dat"], ["--ranges", 1])
    content = tree.storage.read_file(f"night/{read_manifest(job)['ranges'][0]['path']}")
    assert content.startswith(filler.tobytes())
    tree.storage.write_file("in/b.dat", content[:20_000])
    options = ["--exclude-sorted", tree.get_url("night")]
    result = tree.submit(tree.create_job(["in"], "night-late-1", options=options), None)
    assert result.returncode == 0 or b"--duplicate-files keep" in result.stdout
    with expect_bug():
        assert result.returncode != 0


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


@mark_known_bug(121)
def test_file_with_the_header_record_of_a_source_of_release_1_1_is_sorted(cluster):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat", "added")
    convert_input_list_to_release_1_1(tree.sort(["in"], "night", ["in/a.dat"]))
    tree.write_records("in/b.dat", np.vstack([tree.records["in/a.dat"][:1], tree.records["added"]]))
    options = ["--exclude-sorted", tree.get_url("night")]
    result = tree.submit(tree.create_job(["in"], "night-late-1", options=options), None)
    assert result.returncode == 0 or b"may have changed" in result.stdout
    with expect_bug():
        assert result.returncode == 0
