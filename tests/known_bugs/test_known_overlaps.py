"""Copies that the samples of a digest cannot show."""

import subprocess

import numpy as np

from support.datasets import Dataset
from support.inputs import InputTree
from support.known_bug import expect_bug, mark_known_bug
from support.records import KEY, make_records
from support.releases import get_release_program


@mark_known_bug(792)
def test_small_original_in_the_middle_of_a_much_larger_file_is_refused(cluster):
    cluster.start(1)
    tree = InputTree(cluster)
    tree.write_files("in/a.dat")
    tree.write_files("before", "after", record_count=50_000)
    tree.write_records("in/b.dat",
                       np.vstack([tree.records[name] for name in ("before", "in/a.dat", "after")]))
    result = tree.submit(tree.create_job(["in"]), expected_status=None)
    assert result.returncode == 0 or b"input_duplicate" in result.stdout
    with expect_bug():
        assert result.returncode == 1


def check_second_file_is_pending(dataset, name):
    result = dataset.run_sync(expected_status=None)
    assert result.returncode in (0, 4), result.stderr
    with expect_bug():
        assert dataset.list_pending_urls() == [dataset.get_file_url(name)]


@mark_known_bug(793)
def test_file_that_shares_every_fourth_record_is_pending(cluster):
    dataset = Dataset(cluster)
    original = dataset.deliver_file("night/a.dat", make_records(3000))
    dataset.run_sync()
    other = make_records(3000, seed=3)
    other[::4] = original[::4]
    dataset.deliver_file("night/b.dat", other)
    check_second_file_is_pending(dataset, "night/b.dat")


@mark_known_bug(571)
def test_corrected_copy_in_the_middle_of_a_large_file_is_pending(cluster):
    dataset = Dataset(cluster)
    corrected = dataset.deliver_file("night/a.dat", make_records(500)).copy()
    dataset.run_sync()
    corrected[::4, -1] ^= 1
    other = make_records(100_000, seed=3)
    dataset.deliver_file("night/b.dat", np.vstack([other[:50_000], corrected, other[50_000:]]))
    check_second_file_is_pending(dataset, "night/b.dat")


def adopt_night(cluster, version):
    """Returns a dataset that an earlier release has sorted, and its archived file's records."""
    dataset = Dataset(cluster)
    records = dataset.deliver_file("night/a.dat", make_records(3000))
    dataset.deliver_file("night/other.dat", make_records(5000, seed=5))
    subprocess.run([get_release_program(version), "sort", "--input", dataset.get_file_url("night"),
                    "--output", f"{dataset.url}/night", "--key", KEY, "--stable", "--workers", "1"],
                   env=cluster.environment, check=True)
    dataset.delete_file("night/a.dat")
    dataset.run_command("init")
    return dataset, records


@mark_known_bug(572)
def test_embedded_copy_of_a_source_of_release_1_3_is_pending(cluster):
    dataset, records = adopt_night(cluster, "1.3")
    other = make_records(200, seed=3)
    dataset.deliver_file("night/b.dat", np.vstack([other[:100], records, other[100:]]))
    check_second_file_is_pending(dataset, "night/b.dat")


@mark_known_bug(785)
def test_copy_of_an_absent_source_of_release_1_0_is_not_sorted(cluster):
    dataset, records = adopt_night(cluster, "1.0")
    dataset.deliver_file("other-night/b.dat", records)
    assert dataset.run_sync("--partition", "other-night", expected_status=None).returncode in (0, 4)
    record_count = dataset.run_read().stdout.count(records[0].tobytes())
    assert record_count > 0
    with expect_bug():
        assert record_count == 1
