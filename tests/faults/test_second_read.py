"""Recently changed input is read twice, because some writers leave its version unchanged."""

import os
import tempfile
from pathlib import Path

import pytest

from support.checker import check_output
from support.fuse_mounts import mount_storage
from support.gated_job import GatedJob
from support.open_writers import rewrite_between_maps, store_through_mapping
from support.process import wait_until


@pytest.fixture
def path(cluster):
    (cluster.storage.root / "input").mkdir(parents=True)
    return cluster.storage.root / "input/a.dat"


def test_rewrite_through_a_mapping_on_tmpfs_gives_the_new_version(cluster, path):
    directory = cluster.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
    path.symlink_to(Path(directory, path.name))
    check_output(rewrite_between_maps(cluster, path, store_through_mapping), is_cleaned_up=False)


def test_rewrite_on_an_sshfs_server_gives_the_new_version(cluster, path):
    def rewrite_with_old_times(mapping, content):
        attributes = path.stat()
        # The client's version must not show the intermediate time.
        temporary_path = path.with_name(".a.dat")
        temporary_path.write_bytes(content)
        os.utime(temporary_path, ns=(attributes.st_atime_ns, attributes.st_mtime_ns))
        temporary_path.rename(path)

    prefix = mount_storage(cluster, options=["dir_cache=no"], file_system="sshfs")
    job = rewrite_between_maps(cluster, path, rewrite_with_old_times, prefix)
    check_output(job, is_cleaned_up=False)


@pytest.mark.all_storages
def test_unchanged_input_repeats_no_map_and_is_read_once_on_s3(cluster, storage):
    gated = GatedJob(cluster)
    gated.add_workers(2, faults="second_read.start=sleep:0")
    status = gated.run_to_success()
    gated.check_repeated_work(status)
    assert (cluster.count_faults("second_read.start") > 0) == (storage.name == "posix")


def test_successor_repeats_an_unfinished_second_read(cluster):
    gated = GatedJob(cluster, "second_read.start", 1)
    gated.add_workers(1)
    gated.submit()
    wait_until(lambda: cluster.count_faults("second_read.start") > 0, "the second read starts")
    cluster.sync_state_log()
    cluster.coordinators[0].restart()
    gated.check_repeated_work(gated.run_to_success())
