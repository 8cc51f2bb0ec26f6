"""Files and changes that a dataset misses."""

import shutil

from support.datasets import Dataset
from support.known_bug import expect_bug, mark_known_bug


@mark_known_bug(786)
def test_earlier_copy_of_the_log_revives_no_expired_night(cluster, storage):
    dataset = Dataset(cluster)
    dataset.deliver_file("2027-03-01/a.dat")
    records = dataset.deliver_file("2027-03-02/a.dat")
    dataset.run_sync()
    log_path, backup_path = storage.root / "sorted/_dataset", storage.root / "backup"
    shutil.copytree(log_path, backup_path)
    dataset.run_command("expire", "--partition", "2027-03-01")
    shutil.rmtree(log_path)
    backup_path.rename(log_path)
    result = dataset.run_read("--strict", expected_status=None)
    with expect_bug():
        assert result.returncode != 0 or len(result.stdout) == records.size


@mark_known_bug(682)
def test_refused_name_keeps_no_other_late_file_pending(cluster):
    dataset = Dataset(cluster)
    dataset.deliver_file("night/a.dat")
    dataset.run_sync()
    dataset.deliver_file("night/b.dat")
    dataset.deliver_file("night/c.dat.bak")
    dataset.run_sync(expected_status=4)
    with expect_bug():
        assert dataset.get_file_url("night/b.dat") not in dataset.list_pending_urls()


@mark_known_bug(741)
def test_exports_of_two_nights_are_read_together_after_the_dataset_is_deleted(cluster, storage):
    dataset = Dataset(cluster)
    for name in ("first", "second"):
        dataset.deliver_file(f"{name}/a.dat")
    dataset.run_sync()
    urls = [storage.get_url(name) for name in ("first", "second")]
    for name, url in zip(("first", "second"), urls):
        dataset.run_command("export", "--partition", name, "--output", url, "--workers", 1)
    cluster.run_command("read", *urls)
    storage.delete_directory("sorted")
    result = cluster.run_command("read", *urls, expected_status=None)
    with expect_bug():
        assert result.returncode == 0
