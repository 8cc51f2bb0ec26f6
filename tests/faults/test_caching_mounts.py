"""Mounts whose cached listings lack a new input file."""

import subprocess
import time

import numpy as np
import pytest

from support.checker import check_no_output, check_output
from support.fuse_mounts import mount_storage, start_daemon
from support.inputs import InputTree
from support.namespace import Namespace
from support.nightly import SCRIPT, SEARCH_PATH, get_nightly_arguments
from support.nights import Nights
from support.process import TIMEOUT_SECONDS, Process, wait_until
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


def test_changes_in_the_root_of_sshfs_do_not_shorten_the_wait_for_its_cache(cluster, storage):
    """Each change invalidates the root's listing alone. The timeout is above the default."""
    cluster.prefix = mount_storage(cluster, options=["dcache_timeout=26"], file_system="sshfs")
    cluster.start(1)
    job = Job(storage, add_hidden_file(cluster, "input"))
    start_daemon(cluster, [*cluster.prefix, "sh", "-c",
                           'while mkdir "$0" && rmdir "$0"; do sleep 1; done',
                           storage.root / "reports"])
    reply = cluster.run_client("submit", "--dry-run", *job.get_options())
    assert reply["input_bytes"] == job.records.nbytes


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


def mount_overlay(cluster, namespace, file_system):
    """Stacks unionfs, whose source the mount table does not name, or bindfs, whose source it does.
    Returns the mount point."""
    root = cluster.storage.root
    if file_system == "unionfs":
        mount_storage(cluster, namespace)
        return root
    path = cluster.directory / "overlay"
    path.mkdir()
    start_daemon(cluster, [*namespace.prefix, "bindfs", "-f", "--no-allow-other", root, path])
    wait_until(namespace.resolve_path(path / "input").exists, "bindfs is mounted")
    return path


@pytest.mark.parametrize("file_system", ["unionfs", "bindfs"])
@pytest.mark.parametrize("has_cache", [False, True])
def test_overlay_is_refused_only_above_a_cache(cluster, storage, file_system, has_cache):
    job = create_job(storage, make_records(1000))
    namespace = cluster.enter_context(Namespace("mount"))
    cluster.prefix = namespace.prefix
    if has_cache:
        mount_storage(cluster, namespace, ["dcache_timeout=3000"], "sshfs")
    path = mount_overlay(cluster, namespace, file_system)
    options = ["--dry-run", *job.replace(inputs=(path / "input",)).get_options()]
    result = cluster.run_command("sort", *options, expected_status=2 if has_cache else 0)
    if has_cache:
        assert "type=fuse.sshfs" in result.stderr and f"--include {path}" in result.stderr
        cluster.run_command("sort", *options, "--include", path)


def test_daemon_without_a_subtype_or_a_source_directory_is_refused(cluster, storage):
    job = create_job(storage, make_records(1000))
    cluster.prefix = mount_storage(cluster, options=["fsname=remote"])
    result = cluster.run_command("sort", "--dry-run", *job.get_options(), expected_status=2)
    assert "type=fuse may cache" in result.stderr


@pytest.mark.large
def test_cache_of_sshfs_hides_no_late_file(cluster, storage):
    cluster.prefix = mount_storage(cluster, file_system="sshfs")
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule("coordinator.late_files"))
    cluster.start(1)
    job_id = cluster.submit_job(create_job(storage, make_records(1000)))
    coordinator.wait_for_fault("coordinator.late_files", "block")
    list_command = [*cluster.prefix, "ls", storage.get_url("input")]
    names = subprocess.check_output(list_command)
    storage.write_file("input/late.dat", make_records(100, seed=3).tobytes())
    assert subprocess.check_output(list_command) == names
    gate.open()
    assert cluster.wait_for_job(job_id)["late_files"] == [storage.get_url("input/late.dat")]


def test_verify_lists_input_on_a_mount_of_an_unknown_type_on_request(cluster, storage):
    job = create_job(storage, make_records(1000), file_count=1)
    cluster.start(1)
    cluster.run_job(job)
    cluster.prefix = mount_storage(cluster, options=["subtype=rclone"])
    arguments = ["verify", storage.get_url(job.output), "--input", storage.get_url("input")]
    assert f"--include {storage.root}" in cluster.run_command(*arguments, expected_status=2).stderr
    cluster.run_command(*arguments, "--include", storage.root)


def test_accepted_mount_point_applies_to_the_late_files_of_a_preceding_night(cluster, storage):
    namespace = cluster.enter_context(Namespace("mount"))
    cluster.prefix = namespace.prefix
    nights = Nights(cluster)
    cluster.start(1)
    nights.add_files("2027-03-01/a.dat")
    nights.run_nightly("2027-03-01")
    nights.add_files("2027-03-01/late.dat")
    nights.add_files("2027-03-02/a.dat")
    mount_storage(cluster, namespace, ["subtype=rclone"])
    job = nights.make_nightly_job("2027-03-02", "--include", storage.root)
    subprocess.run(
        [*cluster.prefix, SCRIPT, *get_nightly_arguments(cluster.coordinator_addresses[0], job)],
        env={**cluster.environment, "PATH": SEARCH_PATH}, check=True, timeout=TIMEOUT_SECONDS)
    nights.check_expected_files()


# The waits for the files and directories that another program has put in the cache of sshfs.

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


@pytest.mark.large
def test_long_attribute_timeout_hides_no_change_of_a_named_file(cluster):
    tree = InputTree(cluster)
    tree.write_files("input/a.dat")
    cluster.prefix = mount_storage(cluster, file_system="sshfs",
                                   options=("dcache_timeout=3000", "attr_timeout=3000"))
    cluster.state_url = str(cluster.directory / "state")
    cluster.start(1)
    # The accepted mount point only saves the first job's waits.
    job = tree.sort(["input/a.dat"], "night", ["input/a.dat"], ["--include", cluster.storage.root])
    stat_command = [*cluster.prefix, "stat", "-c%s", tree.get_url("input/a.dat")]
    old_size = subprocess.check_output(stat_command)
    tree.write_files("input/a.dat", record_count=80)
    assert subprocess.check_output(stat_command) == old_size
    assert "input changed" in tree.submit(job.replace(options=()), expected_status=2).stderr
