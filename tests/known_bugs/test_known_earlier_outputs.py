"""Open bugs in jobs and verifications that depend on earlier outputs or on earlier jobs' mounts."""

import json

import pytest

from support.inputs import InputTree, convert_input_list_to_release_1_0
from support.known_bug import expect_bug, mark_known_bug
from support.namespace import Namespace
from support.reader_warnings import list_warnings

pytestmark = pytest.mark.usefixtures("storage_environment")

KEEP = ["--duplicate-files", "keep"]


@pytest.fixture
def tree(cluster):
    cluster.start(1)
    return InputTree(cluster)


def verify_output(tree, output, *inputs):
    result = tree.cluster.run_command("verify", tree.get_url(output), "--json", "--input",
                                      *map(tree.get_url, inputs), expected_status=None)
    return json.loads(result.stdout)


def sort_night_with_copy(tree, is_holder_of_release_1_0=False):
    tree.write_files("in/a.dat", "next/b.dat")
    holder_job = tree.sort(["in"], "day", ["in/a.dat"])
    if is_holder_of_release_1_0:
        convert_input_list_to_release_1_0(holder_job)
    tree.write_records("next/a.dat", tree.records["in/a.dat"])
    tree.sort(["next"], "next-day", ["next/b.dat"], ["--exclude-sorted", tree.get_url("day")])


def submit_during_outage(cluster, job):
    """Returns the exit status. Any failure must name the absent mount."""
    result = cluster.run_command("submit", *cluster.get_coordinator_option(), *job.get_options(),
                                 "--connect-timeout", "3s", expected_status=None)
    assert result.returncode == 0 or "is no longer mounted" in result.stderr
    return result.returncode


@mark_known_bug(107)
@pytest.mark.parametrize("is_holder_of_release_1_0", [False, True])
def test_merge_is_verified_without_the_copies_that_its_nights_skipped(tree,
                                                                      is_holder_of_release_1_0):
    sort_night_with_copy(tree, is_holder_of_release_1_0)
    tree.sort(["day", "next-day"], "month", ["in/a.dat", "next/b.dat"], KEEP)
    assert verify_output(tree, "month", "day", "next-day")["ok"]
    report = verify_output(tree, "month", "in", "next")
    with expect_bug():
        assert report["ok"]


@mark_known_bug(107)
def test_merge_is_verified_without_a_copy_whose_holder_is_outside_the_merge(tree):
    sort_night_with_copy(tree)
    tree.sort(["next-day"], "month", ["next/b.dat"])
    assert verify_output(tree, "month", "next-day")["ok"]
    report = verify_output(tree, "month", "next")
    with expect_bug():
        assert report["ok"]


@mark_known_bug(35)
def test_absent_input_mount_of_a_night_of_release_1_0_does_not_block_the_next(cluster, storage):
    host = cluster.enter_context(Namespace("mount"))
    cluster.prefix = host.prefix
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")
    host.run_command("mount", "--bind", storage.root / "in", storage.root / "in")
    cluster.start(1)
    convert_input_list_to_release_1_0(tree.sort(["in"], "day", ["in/a.dat"]))
    host.run_command("umount", "--lazy", storage.root / "in")
    storage.delete_file("in/a.dat")
    tree.write_files("next/b.dat", record_count=60)
    exit_status = submit_during_outage(cluster, tree.create_job(
        ["next"], "next-day", options=["--exclude-sorted", tree.get_url("day")]))
    with expect_bug():
        assert exit_status == 0


@mark_known_bug(171)
def test_merge_does_not_report_a_skipped_copy_as_late_after_its_compression(tree):
    copy_path = "scans/2027-03-01/a.dat"
    tree.write_files("in/a.dat", "scans/2027-03-02/b.dat")
    tree.sort(["in"], "holder", ["in/a.dat"])
    tree.write_records(copy_path, tree.records["in/a.dat"])
    tree.sort(["scans/2027-03-01"], "sorted/2027-03-01", [],
              ["--exclude-sorted", tree.get_url("holder"), "--allow-empty"])
    tree.sort(["scans/2027-03-02"], "sorted/2027-03-02", ["scans/2027-03-02/b.dat"])
    tree.sort(["sorted/*"], "before", ["scans/2027-03-02/b.dat"])
    assert list_warnings(tree.cluster, tree.get_url("before")) == []
    tree.write_records(f"{copy_path}.gz", tree.records[copy_path])
    tree.storage.delete_file(copy_path)
    tree.submit(tree.create_job(["sorted/*"], "month"), expected_status=None)
    warnings = list_warnings(tree.cluster, tree.get_url("month"))
    with expect_bug():
        assert not any("a.dat.gz" in line for line in warnings)


@mark_known_bug(171)
def test_merge_finds_a_late_file_of_a_first_night_whose_output_is_beside_its_input(tree):
    days = ("2027-03-01", "2027-03-02")
    for day in days:
        tree.write_files(f"{day}/scans/a.dat")
        tree.sort([f"{day}/scans"], f"{day}/sorted", [f"{day}/scans/a.dat"])
        tree.storage.delete_directory(f"{day}/scans")
        tree.write_files(f"{day}/scans/late.dat")
    tree.submit(tree.create_job([f"{day}/sorted" for day in days], "month"), expected_status=None)
    manifest = json.loads(tree.storage.read_file("month/_manifest.json"))
    late_files = json.dumps(manifest["late_files"])
    assert f"{days[1]}/scans/late.dat" in late_files
    with expect_bug():
        assert f"{days[0]}/scans/late.dat" in late_files
