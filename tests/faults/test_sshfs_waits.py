"""The waits for cached sshfs directories that another program polls."""

import subprocess
import time

import pytest

from support.fuse_mounts import mount_storage
from support.inputs import InputTree
from support.process import Process, wait_until

DIRECTORY_COUNT = 8
CACHE_TIMEOUT_SECONDS = 20


@pytest.mark.large
def test_listing_waits_once_for_directories_that_expire_at_different_times(cluster):
    tree = InputTree(cluster)
    tree.write_files(*(f"input/{index}/a.dat" for index in range(DIRECTORY_COUNT)))
    prefix = mount_storage(cluster, file_system="sshfs")
    cluster.state_url = str(cluster.directory / "state")
    cluster.start_coordinator(prefix=prefix)
    cluster.start(1)
    for index in range(DIRECTORY_COUNT):
        delay_seconds = (DIRECTORY_COUNT - index) * CACHE_TIMEOUT_SECONDS / DIRECTORY_COUNT
        script = f'sleep {delay_seconds}; while sleep 2; do ls "$0"; done'
        poller = Process([*prefix, "sh", "-c", script, tree.get_url(f"input/{index}")],
                         cluster.directory / f"logs/poller-{index}.log", cluster.environment)
        cluster.callback(poller.start().kill)
    time.sleep(5)
    job = tree.create_job(["input"], options=("--dry-run",))
    submit = cluster.start_process("submit", *cluster.get_coordinator_option(), *job.get_options())
    wait_until(lambda: not submit.is_running(), "the listing ends",
               timeout_seconds=4 * CACHE_TIMEOUT_SECONDS)
    assert submit.wait_for_exit() == 0


@pytest.mark.large
def test_listing_waits_for_a_cached_directory_that_names_a_renamed_file(cluster):
    tree = InputTree(cluster)
    tree.write_files("input/a.dat", "input/b.dat.part")
    prefix = mount_storage(cluster, file_system="sshfs", options=("dcache_dir_timeout=35",))
    cluster.state_url = str(cluster.directory / "state")
    cluster.start_coordinator(prefix=prefix)
    cluster.start(1)
    directory = cluster.storage.root / "input"
    subprocess.run([*prefix, "ls", directory], check=True, capture_output=True)
    (directory / "b.dat.part").rename(directory / "b.dat")
    job = tree.create_job(["input"], options=("--dry-run",))
    submit = cluster.start_process("submit", *cluster.get_coordinator_option(), *job.get_options())
    wait_until(lambda: not submit.is_running(), "the listing ends",
               timeout_seconds=4 * CACHE_TIMEOUT_SECONDS)
    assert submit.wait_for_exit() == 0 and "entries were deleted" not in submit.read_log()
