"""A night's late outputs are found beside a symbolic link to it, and beside the link's target."""

import os

import pytest

from support.checker import read_manifest
from support.inputs import InputTree
from support.process import wait_until
from support.reader_warnings import list_warnings


@pytest.fixture
def tree(cluster):
    """Has the output sorted/night, and the link current/night to it."""
    cluster.start(1)
    created = InputTree(cluster)
    created.write_files("in/a.dat")
    created.sort(["in"], "sorted/night", ["in/a.dat"])
    (cluster.storage.root / "current").mkdir()
    (cluster.storage.root / "current/night").symlink_to("../sorted/night")
    return created


@pytest.mark.parametrize("late_directory", ["current", "sorted"])
@pytest.mark.parametrize("excluded_path", ["current/night", "current/*t"])
def test_late_file_of_a_linked_night_is_sorted_once(tree, late_directory, excluded_path):
    for index in (1, 2):
        tree.write_files(f"in/{index}.dat")
        for _ in range(2):
            tree.sort(["in"], f"{late_directory}/night-late-{index}", [f"in/{index}.dat"],
                      ["--exclude-sorted", tree.get_url(excluded_path)])


def test_glob_of_links_warns_of_the_late_output_beside_a_target(tree):
    tree.write_files("in/b.dat")
    tree.sort(["in"], "sorted/night-late-1", ["in/b.dat"],
              ["--exclude-sorted", tree.get_url("sorted/night")])
    arguments = ("read", tree.get_url("current/*"))
    assert "lacks the records of its late output" in tree.cluster.run_command(*arguments).stderr
    (tree.storage.root / "current/night-late-1").symlink_to("../sorted/night-late-1")
    assert tree.cluster.run_command(*arguments).stderr == ""


def sort_late_files(tree, directory, count):
    for index in range(1, count + 1):
        tree.write_files(f"in/{index}.dat")
        tree.sort(["in"], f"{directory}/night-late-{index}", [f"in/{index}.dat"],
                  ["--exclude-sorted", tree.get_url("current/night")])


@pytest.mark.parametrize("path", ["latest", "l*t", "current/night/."])
def test_late_output_beside_any_link_of_a_chain_is_found(tree, path):
    sort_late_files(tree, "current", 1)
    tree.create_link("latest", "current/night")
    tree.write_files("in/b.dat")
    url = f"{tree.storage.root}/{path}"
    tree.sort(["in"], "next", ["in/b.dat"], ["--exclude-sorted", url])
    if "*" not in path:
        assert "current/night-late-1" in "".join(list_warnings(tree.cluster, url))


def test_queued_job_excludes_a_later_output_beside_the_link(cluster):
    cluster.start_coordinator()
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")
    cluster.run_command("sort", "--workers", 1, *tree.create_job(["in"], "disk/01").get_options())
    tree.create_link("sorted/01", "disk/01")
    tree.write_files("in/b.dat", "next/c.dat")
    options = ["--exclude-sorted", tree.get_url("sorted/01")]
    cluster.submit_job(tree.create_job(["in"], "sorted/01-late-1", options=options))
    cluster.submit_job(tree.create_job(["in", "next"], "sorted/02", options=options))
    cluster.start(1)
    wait_until((cluster.storage.root / "sorted/02/_manifest.json").exists, "the second commit")
    assert read_manifest(tree.create_job([], "sorted/02"))["record_count"] == 50
    cluster.run_command("verify", tree.get_url("sorted/02"), "--input", tree.get_url("in"),
                        tree.get_url("next"))


@pytest.mark.parametrize("late_directory", ["current", "sorted"])
@pytest.mark.parametrize("path", ["current/night", "current/*t"])
def test_merge_of_a_linked_night_reports_its_late_output(tree, late_directory, path):
    sort_late_files(tree, late_directory, 1)
    tree.storage.delete_directory("in")
    job = tree.sort([path], "month", ["in/a.dat"])
    assert read_manifest(job)["late_files"] == [tree.get_url("in/1.dat")]
    job = tree.sort([path, f"{late_directory}/night-late-1"], "whole", ["in/a.dat", "in/1.dat"])
    assert read_manifest(job)["late_files"] == []


@pytest.mark.parametrize("fault", ["damaged_manifest", "broken_link"])
def test_merge_reports_a_second_late_output_despite_a_fault(tree, fault):
    sort_late_files(tree, "sorted", 2)
    tree.storage.delete_directory("in")
    directory = tree.storage.root / "sorted"
    expected_paths = ["in/2.dat"]
    if fault == "damaged_manifest":
        (directory / "night-late-2/_manifest.json").unlink()
        (directory / "night-late-2/_manifest.json").write_text("{")
        expected_paths = ["sorted/night-late-2"]
    else:
        (directory / "night-late-3").symlink_to("absent")
        expected_paths.insert(0, "sorted/night-late-3")
    job = tree.sort(["sorted/night", "sorted/night-late-1"], "month", ["in/a.dat", "in/1.dat"])
    assert read_manifest(job)["late_files"] == list(map(tree.get_url, expected_paths))


@pytest.mark.skipif(os.geteuid() != 0, reason="the client must have more rights than the cluster")
def test_link_may_be_in_a_directory_that_only_the_client_can_list(cluster, storage):
    cluster.start_coordinator(prefix=("setpriv", "--bounding-set=-dac_override,-dac_read_search"))
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")
    tree.sort(["in"], "sorted/night", ["in/a.dat"])
    home_path = storage.root / "home"
    home_path.mkdir(mode=0o300)
    (home_path / "night").symlink_to("../sorted/night")
    tree.write_files("in/b.dat")
    tree.sort(["in"], "sorted/night-late-1", ["in/b.dat"],
              ["--exclude-sorted", home_path / "night"])


def test_late_output_that_is_a_link_to_an_absent_disk_is_reported(tree):
    (tree.storage.root / "sorted/night-late-1").symlink_to("../absent/night-late-1")
    assert "night-late-1" in "".join(list_warnings(tree.cluster, tree.get_url("sorted/night")))
    merge = tree.create_job(["sorted/night"], "month")
    tree.submit(merge, expected_status=0)
    assert read_manifest(merge)["late_files"] == [tree.get_url("sorted/night-late-1")]
