"""A correction that looks like a late file."""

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
