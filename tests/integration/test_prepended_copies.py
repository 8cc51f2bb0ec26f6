"""A copy with more records at its start shares only its last records with the original."""

import numpy as np
import pytest

import rangesort
from support.inputs import InputTree

pytestmark = pytest.mark.usefixtures("storage_environment")


@pytest.fixture
def tree(cluster):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat", "added")
    return tree


def write_copy(tree, path):
    tree.write_records(path, np.vstack([tree.records["added"], tree.records["in/a.dat"]]))


@pytest.mark.parametrize("name", ["b.dat", "b.dat.gz"])
def test_copy_that_grew_at_its_start_is_refused(tree, name):
    write_copy(tree, f"in/{name}")
    result = tree.submit(tree.create_job(["in"]), expected_status=1)
    assert b"input_duplicate" in result.stdout and b"its last records" in result.stdout
    tree.sort(["in"], "kept", ["in/a.dat", f"in/{name}"], ["--duplicate-files", "keep"])


@pytest.mark.parametrize("name", ["b.dat", "b.dat.gz"])
def test_late_copy_that_grew_at_its_start_is_refused(tree, name):
    tree.sort(["in"], "night", ["in/a.dat"])
    write_copy(tree, f"in/{name}")
    job = tree.create_job(["in"], "night-late-1",
                          options=["--exclude-sorted", tree.get_url("night")])
    for _ in range(2):
        result = tree.submit(job, expected_status=None)
        assert result.returncode in (1, 2) and b"--duplicate-files keep" in result.stdout
    assert not (tree.storage.root / "night-late-1/_manifest.json").exists()


def test_readers_refuse_a_copy_that_grew_at_its_start(tree, cluster):
    write_copy(tree, "next/b.dat")
    tree.sort(["in"], "01", ["in/a.dat"])
    tree.sort(["next"], "02", ["next/b.dat"])
    urls = [tree.get_url("01"), tree.get_url("02")]
    assert "held twice" in cluster.run_command("read", *urls, expected_status=2).stderr
    with pytest.raises(ValueError, match="held twice"):
        rangesort.SortedOutput(*urls)


def test_files_with_one_trailer_are_distinct(tree):
    paths = ["in/a.dat", "in/b.dat"]
    tree.write_files(*paths)
    for path in paths:
        tree.write_records(path, np.vstack([tree.records[path], tree.records["added"][:15]]))
    tree.sort(["in"], "output", paths)


@pytest.mark.parametrize("name", ["b.dat", "b.dat.gz"])
def test_late_copy_of_exactly_the_last_16_records_is_refused(tree, name):
    tree.sort(["in"], "night", ["in/a.dat"])
    tree.write_records(f"in/{name}", tree.records["in/a.dat"][-16:])
    options = ["--exclude-sorted", tree.get_url("night")]
    result = tree.submit(tree.create_job(["in"], "night-late-1", options=options), None)
    assert result.returncode in (1, 2) and b"--duplicate-files keep" in result.stdout
    tree.write_files(f"in/{name}", record_count=16)
    tree.sort(["in"], "night-late-1", [f"in/{name}"], options)
