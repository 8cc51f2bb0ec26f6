"""Open bugs of datasets."""

import shutil
import subprocess

from support.datasets import RETRACT, Dataset
from support.known_bug import expect_bug, mark_known_bug
from support.records import KEY, make_records
from support.releases import get_release_program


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


@mark_known_bug(612)
def test_change_feed_of_a_large_key_has_no_unchanged_record(cluster):
    cluster.start(1, memory="256MiB")
    dataset = Dataset(cluster)
    records = make_records(1_500_000, parcel_count=1, time_count=1)
    dataset.deliver_file("night/a.dat", records)
    dataset.run_sync()
    version = dataset.get_version()
    records[10:-10, -1] ^= 1
    dataset.deliver_file("night/a.dat", records[::-1])
    dataset.run_sync("--changed-files", "replace")
    inserted = dataset.run_read("--since", version, "--changes", "insert").stdout
    with expect_bug():
        assert len(inserted) == records[10:-10].size


@mark_known_bug(680)
def test_damaged_source_table_is_no_obstacle_to_the_next_night(cluster, storage):
    dataset = Dataset(cluster)
    dataset.deliver_file("2027-03-01/a.dat")
    dataset.run_sync()
    [path] = storage.root.glob("sorted/_dataset/sources/*.table")
    path.write_bytes(bytes(path.stat().st_size))
    dataset.deliver_file("2027-03-02/a.dat")
    dataset.run_sync(expected_status=None)
    with expect_bug():
        assert "2027-03-02" in dataset.list_outputs()


@mark_known_bug(740)
def test_output_of_release_1_0_is_compacted(cluster):
    dataset = Dataset(cluster, *RETRACT)
    dataset.deliver_file("night/a.dat")
    subprocess.run([get_release_program("1.0"), "sort", "--input", dataset.get_file_url("night"),
                    "--output", f"{dataset.url}/night", "--key", KEY, "--stable", "--workers", "1"],
                   env=cluster.environment, check=True)
    dataset.run_command("init")
    dataset.deliver_file("night/b.dat")
    dataset.run_sync()
    dataset.run_command("compact", "--workers", 1, expected_status=None)
    with expect_bug():
        assert len(dataset.get_status()["partitions"][0]["outputs"]) == 1


@mark_known_bug(781)
def test_vacuum_deletes_old_checkpoints(cluster, storage):
    dataset = Dataset(cluster)
    dataset.deliver_file("night/a.dat")
    dataset.run_sync()
    for _ in range(1200):
        dataset.run_command("tag", "billed")
    checkpoint_count = len(storage.list_files("sorted/_dataset/checkpoints"))
    assert checkpoint_count >= 12
    dataset.run_command("vacuum", "--retention", "0s")
    with expect_bug():
        assert len(storage.list_files("sorted/_dataset/checkpoints")) < checkpoint_count


@mark_known_bug(968)
def test_confirmed_expiry_survives_a_competing_entry_of_the_log(cluster, storage):
    """A store that ignores `If-None-Match` applies the delayed PUT of another writer."""
    dataset = Dataset(cluster)
    dataset.deliver_file("2027-03-01/a.dat")
    records = dataset.deliver_file("2027-03-02/a.dat")
    dataset.run_sync()
    shutil.copytree(storage.root / "sorted", storage.root / "other")
    Dataset(cluster, root="other").run_command("tag", "billed")
    dataset.run_command("expire", "--partition", "2027-03-01")
    entry_path, other_path = (max(storage.root.glob(f"{name}/_dataset/log/*.json"))
                              for name in ("sorted", "other"))
    assert entry_path.name == other_path.name
    other_path.rename(entry_path)
    result = dataset.run_read(expected_status=None)
    assert len(result.stdout) in (0, records.size)
    with expect_bug():
        assert result.returncode == 0, result.stderr
