"""Corrections after which the old records are still returned."""

import subprocess

from support.datasets import Dataset
from support.known_bug import expect_bug, mark_known_bug


@mark_known_bug(566)
def test_correction_under_an_unrelated_name_is_not_added(cluster):
    dataset = Dataset(cluster)
    dataset.deliver_file("night/a.dat")
    dataset.run_sync()
    dataset.delete_file("night/a.dat")
    corrected = dataset.deliver_file("night/b.dat")
    exit_status = dataset.run_sync("--changed-files", "replace", expected_status=None).returncode
    assert exit_status in (0, 4)
    with expect_bug():
        assert exit_status == 4 or len(dataset.run_read().stdout) == corrected.size


@mark_known_bug(537)
def test_pipeline_over_range_files_gets_no_retracted_record(cluster, storage):
    dataset = Dataset(cluster)
    dataset.deliver_file("night/a.dat")
    dataset.run_sync()
    corrected = dataset.deliver_file("night/a.dat")
    dataset.run_sync("--changed-files", "replace")
    result = subprocess.run("cat sorted/night*/part-* | wc -c", shell=True, cwd=storage.root,
                            capture_output=True)
    with expect_bug():
        assert result.returncode != 0 or int(result.stdout) == corrected.size
