"""Open bugs in the readers' warnings about files and outputs that a read lacks."""

import pytest

from support.checker import read_manifest
from support.inputs import InputTree
from support.known_bug import expect_bug, mark_known_bug
from support.outputs import serialize_manifest
from support.reader_warnings import list_warnings

pytestmark = pytest.mark.usefixtures("storage_environment")


def merge_outputs(tree, inputs, output):
    tree.submit(tree.create_job(inputs, output), expected_status=0)


@mark_known_bug(110)
def test_month_does_not_report_an_upload_that_completed_as_a_copy(cluster, storage):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("scans/a.dat", "scans/b.dat.part")
    tree.sort(["scans"], "night", ["scans/a.dat"], ("--max-bad-files", 1))
    storage.delete_file("scans/b.dat.part")
    tree.write_records("scans/b.dat", tree.records["scans/a.dat"])
    merge_outputs(tree, ["night"], "month")
    warnings = list_warnings(cluster, tree.get_url("month"))
    with expect_bug():
        assert warnings == []


@mark_known_bug(141)
def test_next_file_of_a_name_in_a_cumulative_input_does_not_hide_a_warning(cluster, storage):
    """A repair of b.dat leaves the same files, and must end the warning."""
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("inbox/a.dat")
    storage.write_file("inbox/b.dat", b"bad")
    tree.sort(["inbox"], "01", ["inbox/a.dat"], ("--max-bad-files", 1))
    tree.write_files("inbox/b.dat")
    tree.sort(["inbox"], "02", ["inbox/b.dat"], ("--exclude-sorted", tree.get_url("01")))
    warnings = list_warnings(cluster, tree.get_url("01"), tree.get_url("02"))
    with expect_bug():
        assert any("omitted_files" in line for line in warnings)


@mark_known_bug(59)
def test_clock_step_does_not_hide_a_dated_file_of_an_unrelated_job(cluster, storage):
    """Jobs in the other order, with a right clock, leave the same documents."""
    cluster.start(1)
    tree = InputTree(cluster)
    path = "scans/2027-03-01/b.dat"
    tree.write_files(path)
    earlier = tree.sort([path], "earlier", [path])
    storage.write_file("earlier/_manifest.json", serialize_manifest(
        {**read_manifest(earlier), "submit_time": "2100-01-01T00:00:00.000Z"}))
    tree.write_files("scans/2027-03-01/a.dat")
    storage.write_file(path, b"bad")
    tree.sort(["scans/2027-03-01"], "sorted/2027-03-01", ["scans/2027-03-01/a.dat"],
              ("--max-bad-files", 1))
    warnings = list_warnings(cluster, tree.get_url("earlier"), tree.get_url("sorted/2027-03-01"))
    with expect_bug():
        assert any("omitted_files" in line for line in warnings)


@mark_known_bug(141)
def test_merged_late_output_of_a_later_night_at_the_same_urls_does_not_hide_a_warning(cluster):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("inbox/a.dat")
    tree.storage.write_file("inbox/b.dat", b"bad")
    tree.sort(["inbox"], "night", ["inbox/a.dat"], ("--max-bad-files", 1))
    merge_outputs(tree, ["night"], "archive")
    for path in ("night", "inbox"):
        tree.storage.delete_directory(path)
    tree.write_files("inbox/a.dat")
    tree.sort(["inbox"], "night", ["inbox/a.dat"])
    tree.write_files("inbox/b.dat")
    tree.sort(["inbox"], "night-late-1", ["inbox/b.dat"],
              ("--exclude-sorted", tree.get_url("night")))
    merge_outputs(tree, ["night-late-1"], "rest")
    warnings = list_warnings(cluster, tree.get_url("archive"), tree.get_url("rest"))
    with expect_bug():
        assert any("omitted_files" in line for line in warnings)
