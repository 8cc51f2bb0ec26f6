"""Corrections that are not atomic."""

from support.datasets import Dataset
from support.known_bug import expect_bug, mark_known_bug


@mark_known_bug(230)
def test_correction_of_a_last_copy_in_another_partition_takes_one_version(cluster):
    cluster.start(1)
    dataset = Dataset(cluster, "--changed-files", "replace")
    original, copy = "2027-03-01/a.dat", "2027-03-02/copy.dat"
    dataset.deliver_file(copy, dataset.deliver_file(original))
    dataset.run_sync()
    corrected = dataset.deliver_file(original)
    dataset.run_sync()
    first_version = dataset.get_version()
    parts = [corrected, dataset.deliver_file(copy)]
    dataset.run_sync()
    assert dataset.check_records(parts) == ""
    partial_versions = [
        version for version in range(first_version, dataset.get_version())
        if len(dataset.run_read("--as-of", version).stdout) != sum(part.nbytes for part in parts)]
    for version in partial_versions:
        dataset.run_read("--as-of", version, "--strict", expected_status=1)
    with expect_bug():
        assert partial_versions == []
