"""Mounts whose cached listings lack a new input file."""

import subprocess

import numpy as np
import pytest

from support.checker import check_no_output, check_output
from support.fuse_mounts import mount_storage
from support.records import Job, create_job, make_records


def add_hidden_file(cluster, directory):
    """Writes two files to `directory`, of which the mount lists one. Returns their records."""
    parts = [make_records(1000, seed=seed) for seed in (1, 3)]
    list_command = [*cluster.prefix, "ls", cluster.storage.get_url(directory)]
    cluster.storage.write_file(f"{directory}/a.dat", parts[0].tobytes())
    names = subprocess.check_output(list_command)
    cluster.storage.write_file(f"{directory}/b.dat", parts[1].tobytes())
    assert subprocess.check_output(list_command) == names
    return np.vstack(parts)


def test_cache_of_sshfs_behind_a_link_hides_no_file(cluster, storage):
    cluster.prefix = mount_storage(cluster, options=["dcache_timeout=8"], file_system="sshfs")
    cluster.start(1)
    (cluster.directory / "links").mkdir()
    (cluster.directory / "links/depot").symlink_to(storage.root / "input")
    job = Job(storage, add_hidden_file(cluster, "input"), inputs=(cluster.directory / "links",))
    cluster.run_job(job)
    check_output(job)


def test_sshfs_with_a_long_cache_timeout_is_refused(cluster, storage):
    cluster.prefix = mount_storage(cluster, options=["dcache_timeout=3000"], file_system="sshfs")
    cluster.start(1)
    job = Job(storage, add_hidden_file(cluster, "input"))
    assert "dir_cache=no" in cluster.run_job(job, expected_status=2)["error"]["message"]
    check_no_output(job)


@pytest.mark.parametrize("remedy", ["include", "named_file"])
def test_mount_of_an_unknown_type_is_listed_only_on_request(cluster, storage, remedy):
    job = create_job(storage, make_records(1000), file_count=1)
    cluster.prefix = mount_storage(cluster, options=["subtype=rclone"])
    cluster.start(1)
    message = cluster.run_job(job, expected_status=2)["error"]["message"]
    assert "type=fuse.rclone" in message and f"--include {storage.root}" in message
    job = (job.replace(options=("--include", storage.root)) if remedy == "include"
           else job.replace(inputs=storage.list_files("input")))
    cluster.run_job(job)
    check_output(job)
