"""A glob that would select an output's records refuses it if it is unfinished or has lost them."""

import pytest

from support.checker import read_manifest
from support.inputs import InputTree


@pytest.fixture
def tree(cluster):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("north/a.dat", "south/a.dat")
    tree.sort(["north"], "sorted/north/day", ["north/a.dat"])
    return tree


def get_range_glob(tree):
    return "sorted/*/day/" + ("_data/*/part-*" if tree.storage.name == "s3" else "part-*")


def fail_second_job(tree):
    tree.write_records("south/copy.dat", tree.records["south/a.dat"])
    tree.submit(tree.create_job(["south"], "sorted/south/day"), expected_status=1)


@pytest.mark.parametrize("has_directory", [False, True])
@pytest.mark.parametrize("glob", ["sorted/*/day", "sorted/*/day/part-*", "sorted/*/day/*.dat"])
def test_unfinished_output_is_refused_if_the_glob_spells_its_name(tree, glob, has_directory):
    if has_directory:
        (tree.storage.root / "sorted/south/day").mkdir(parents=True)
    fail_second_job(tree)
    tree.check_refusal([glob], tree.get_url("sorted/south/day"), "the job is unfinished")
    tree.sort([glob], "output", ["north/a.dat"], ["--exclude", "south/day"])


def test_named_directory_of_an_unfinished_output_is_no_empty_input(tree):
    (tree.storage.root / "sorted/south/day").mkdir(parents=True)
    tree.sort(["sorted/south/day"], "empty", [], ["--allow-empty"])
    fail_second_job(tree)
    tree.check_refusal(["sorted/south/day"], "the job is unfinished", options=["--allow-empty"])


@pytest.mark.parametrize("storage", ["s3"], indirect=True)
def test_glob_of_staged_ranges_refuses_a_job_that_has_none_yet(tree):
    fail_second_job(tree)
    tree.check_refusal([get_range_glob(tree)], tree.get_url("sorted/south/day"))


@pytest.mark.all_storages
def test_glob_of_ranges_refuses_an_output_that_has_lost_them_all(tree):
    job = tree.sort(["south"], "sorted/south/day", ["south/a.dat"])
    tree.sort([get_range_glob(tree)], "both", ["north/a.dat", "south/a.dat"])
    paths = [f"{job.output}/{entry['path']}" for entry in read_manifest(job)["ranges"]]
    for path in paths:
        tree.storage.delete_file(path)
    tree.check_refusal([get_range_glob(tree)], tree.get_url(job.output))
    tree.sort([get_range_glob(tree)], "output", ["north/a.dat"], ["--exclude", "south"])
