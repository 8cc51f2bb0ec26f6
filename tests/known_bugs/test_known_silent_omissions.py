"""Records that are absent from a result whose command has succeeded."""

import gzip
import json
import shlex
import subprocess

from support.datasets import Dataset
from support.fuse_mounts import mount_storage
from support.known_bug import expect_bug, mark_known_bug
from support.nights import DAYS
from support.pending_files import get_steps
from support.records import KEY, RECORD_SIZE, make_records


@mark_known_bug(964)
def test_misspelt_later_key_field_of_a_small_file_drops_no_record(cluster, storage):
    record_count = 99
    storage.write_file(f"scans/{DAYS[0]}/a.jsonl", b"".join(
        b'{"id":"P1","scan_time":%d}\n' % index for index in range(record_count)))
    root = storage.get_url("sorted")
    result = cluster.run_command("dataset", "sync", "--input", storage.get_url("scans/{partition}"),
                                 "--output", root, "--key", "id,scanTime:int", "--workers", 1,
                                 expected_status=None)
    with expect_bug():
        assert result.returncode != 0 or record_count == len(cluster.run_command(
            "read", root, "--unique", "id,scanTime", "--strict").stdout.splitlines())


@mark_known_bug(838)
def test_merge_with_the_repair_of_a_file_without_records_has_no_warning(cluster, storage):
    inputs = Dataset(cluster)
    options = ("--key", KEY, "--workers", 1)
    inputs.deliver_file("a.dat")
    content = gzip.compress(make_records(5000, seed=838).tobytes())
    storage.write_file("scans/b.dat.gz", content[:20])
    night_url, merged_url = storage.get_url("night"), storage.get_url("merged")
    cluster.run_command("sort", "--input", storage.get_url("scans"), "--output", night_url,
                        "--max-bad-files", 1, *options)
    storage.write_file("scans/b.dat.gz", content)
    cluster.run_command("sort", "--input", night_url, inputs.get_file_url("b.dat.gz"),
                        "--output", merged_url, *options)
    result = cluster.run_command("read", merged_url, "--strict", expected_status=None)
    with expect_bug():
        assert result.returncode == 0


@mark_known_bug(966)
def test_step_for_a_missed_night_inherits_no_exclusion_of_the_only_other_night(cluster):
    cluster.start(1)
    dataset = Dataset(cluster)
    parts = [dataset.deliver_file(f"{DAYS[0]}/{name}.dat") for name in "ab"]
    for name in "ab":
        dataset.deliver_file(f"{DAYS[1]}/{name}.dat")
    dataset.run_nightly(DAYS[1], "--exclude", "a.dat", expected_status=4)
    for command in get_steps(dataset, DAYS[0])["add"]["commands"]:
        cluster.run_command(*shlex.split(command)[1:], *dataset.get_cluster_options(),
                            expected_status=None)
    result = dataset.run_read("--partition", DAYS[0], "--strict", expected_status=None)
    with expect_bug():
        assert result.returncode != 0 or len(result.stdout) == sum(map(len, parts)) * RECORD_SIZE


@mark_known_bug(971)
def test_archived_alias_is_reported_after_a_change_of_scope(cluster):
    dataset = Dataset(cluster)
    records = dataset.deliver_file(f"{DAYS[0]}/a.dat")
    dataset.deliver_file(f"{DAYS[1]}/a.dat", records)
    other = dataset.deliver_file(f"{DAYS[1]}/b.dat")
    dataset.run_sync()
    dataset.delete_file(f"{DAYS[1]}/a.dat")
    dataset.run_sync("--identity-scope", "partition", expected_status=None)
    result = dataset.run_read("--partition", DAYS[1], "--strict", expected_status=None)
    with expect_bug():
        assert result.returncode != 0 or len(result.stdout) == records.size + other.size


@mark_known_bug(967)
def test_listing_cache_of_a_file_server_hides_no_file(cluster, storage):
    storage.write_file("input/a.dat", make_records(1000).tobytes())
    server_prefix = mount_storage(cluster, options=["dcache_timeout=3000"], file_system="sshfs")
    cluster.prefix = mount_storage(cluster, options=["dir_cache=no"], file_system="sshfs",
                                   server_prefix=server_prefix)
    list_command = [*cluster.prefix, "ls", storage.get_url("input")]
    names = subprocess.check_output(list_command)
    storage.write_file("input/b.dat", make_records(1000, seed=3).tobytes())
    assert subprocess.check_output(list_command) == names
    result = cluster.run_command("sort", "--dry-run", "--json", "--input", storage.get_url("input"),
                                 "--output", cluster.directory / "output", "--key", KEY,
                                 expected_status=None)
    with expect_bug():
        assert result.returncode != 0 or (
            json.loads(result.stdout)["input_bytes"] == 2000 * RECORD_SIZE)
