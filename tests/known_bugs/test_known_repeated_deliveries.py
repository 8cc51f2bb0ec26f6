"""Copies and corrections that a dataset takes for new deliveries."""

import datetime

import numpy as np

from support.datasets import Dataset, make_scans
from support.known_bug import check_disabled_unit_test, expect_bug, mark_known_bug
from support.records import KEY, RECORD_SIZE

DAYS = [str(datetime.date(2027, 3, 1) + datetime.timedelta(index)) for index in range(34)]


def run_sync(cluster, *options):
    """Returns the exit status of a sync into `sorted`."""
    return cluster.run_command("dataset", "sync", "--output", cluster.storage.get_url("sorted"),
                               "--workers", 1, *options, expected_status=None).returncode


def count_records(dataset):
    return len(dataset.run_read().stdout) // RECORD_SIZE


@mark_known_bug(960)
def test_grown_copy_with_other_quoting_is_not_sorted(cluster, storage):
    options = ("--input", storage.get_url("scans/{partition}"), "--key", "id")
    storage.write_file(f"scans/{DAYS[0]}/a.csv", b"id,cents\n" + b"".join(
        b"P%d,%d\n" % (index, 7 * index) for index in range(2000)))
    assert run_sync(cluster, *options) == 0
    storage.write_file(f"scans/{DAYS[1]}/a.csv", b"id,cents\n" + b"".join(
        b'"P%d","%d"\n' % (index, 7 * index) for index in range(2001)))
    exit_status = run_sync(cluster, *options)
    assert exit_status in (0, 4)
    with expect_bug():
        assert exit_status == 4


@mark_known_bug(883)
def test_unquoted_copy_of_a_source_of_release_2_0_is_found():
    check_disabled_unit_test("provenance", "FindsUnquotedCopyOfSourceOfRelease20")


@mark_known_bug(883)
def test_tenfold_copy_with_other_quoting_is_refused(cluster, storage):
    def sort_with_copy(name, row_format):
        storage.write_file(f"{name}/a.csv", b"id,cents\n" + b"".join(
            b'"P%d",7\n' % index for index in range(3000)))
        storage.write_file(f"{name}/b.csv", b"id,cents\n" + b"".join(
            row_format % index for index in range(30_000)))
        return cluster.run_command(
            "sort", "--input", storage.get_url(name), "--output", storage.get_url(f"{name}-sorted"),
            "--key", "id", "--workers", 1, expected_status=None).returncode

    assert sort_with_copy("quoted", b'"P%d",7\n') == 1
    exit_status = sort_with_copy("unquoted", b"P%d,7\n")
    assert exit_status in (0, 1)
    with expect_bug():
        assert exit_status == 1


@mark_known_bug(961)
def test_distant_copy_that_has_changed_at_both_ends_is_not_sorted(cluster):
    cluster.start(1)
    dataset = Dataset(cluster)
    original, *_ = [dataset.deliver_file(f"{day}/a.dat") for day in DAYS[:-1]]
    dataset.run_sync()
    dataset.deliver_file(f"{DAYS[-1]}/a.dat",
                         np.vstack([make_scans(20), original[20:-20], make_scans(20)]))
    exit_status = dataset.run_sync(expected_status=None).returncode
    assert exit_status in (0, 4)
    with expect_bug():
        assert exit_status == 4


@mark_known_bug(962)
def test_correction_that_moves_between_two_first_inputs_is_not_added(cluster, storage):
    old, new = (Dataset(cluster, input_directory=name) for name in ("old", "new"))
    options = ("--input", storage.get_url("old"), storage.get_url("new"), "--partition", DAYS[0],
               "--key", KEY, "--changed-files", "replace")
    parts = [old.deliver_file("a.dat"), old.deliver_file("b.dat"), new.deliver_file("c.dat")]
    assert run_sync(cluster, *options) == 0
    old.delete_file("a.dat")
    new.deliver_file("a.dat")
    exit_status = run_sync(cluster, *options)
    assert exit_status in (0, 4)
    with expect_bug():
        assert exit_status == 4 or count_records(old) == sum(map(len, parts))


@mark_known_bug(963)
def test_correction_in_an_undated_input_is_not_added_without_an_option(cluster, storage):
    dataset = Dataset(cluster, input_directory="inbox")
    options = ("--input", storage.get_url("inbox"), "--key", KEY, "--partition")
    dataset.deliver_file("a.dat")
    assert run_sync(cluster, *options, DAYS[0]) == 0
    corrected = dataset.deliver_file("a.dat")
    exit_status = run_sync(cluster, *options, DAYS[1])
    with expect_bug():
        assert exit_status != 0 or count_records(dataset) == len(corrected)
