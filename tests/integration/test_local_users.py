"""What other users of a host can prepare, read or forge."""

import os
import stat
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.compressors import compress_gzip
from support.namespace import Namespace
from support.process import wait_until
from support.records import Job, create_job, make_records

OTHER_USER_ID = 61002
requires_root = pytest.mark.skipif(os.geteuid() != 0,
                                   reason="only root can create another user's directory")


def create_directory(path, mode, owner_id=-1):
    path.mkdir()
    path.chmod(mode)
    os.chown(path, owner_id, owner_id)
    return path


def start_command(cluster, command, path):
    """Returns the process once it is ready or has exited."""
    options, ready_text = {
        "worker": ((*cluster.get_coordinator_option(), "--scratch", path), "worker_started"),
        "coordinator": (("--listen", "127.0.0.1:0", "--state", path), "coordinator listening"),
        "cluster": (("--listen", "127.0.0.1:0", "--workers", 1, "--directory", path),
                    "cluster ready")}[command]
    process = cluster.start_process(command, *options)
    wait_until(lambda: ready_text in process.read_log() or not process.is_running(),
               f"command={command} is ready or exits")
    return process


@requires_root
@pytest.mark.parametrize(("command", "foreign_name", "option_path"), [
    ("worker", "rangesort-worker-0", "shared"), ("worker", "disk", "shared/disk/scratch"),
    ("worker", "disk", "link/scratch"), ("cluster", "disk", "shared/disk"),
    ("coordinator", "disk", "shared/disk")])
def test_entry_of_another_user_in_a_shared_directory_is_refused(cluster, command, foreign_name,
                                                                option_path):
    shared_path = create_directory(cluster.directory / "shared", 0o1777)
    foreign_path = create_directory(shared_path / foreign_name, 0o777, OTHER_USER_ID)
    link_path = cluster.directory / "link"
    link_path.symlink_to(foreign_path)
    process = start_command(cluster, command, cluster.directory / option_path)
    link_path.unlink()
    assert not process.is_running()
    assert process.wait_for_exit() == 2
    assert f"path={foreign_path} is in a shared directory" in process.read_log()


@requires_root
@pytest.mark.parametrize("command", ["worker", "coordinator", "cluster"])
def test_own_entry_in_a_shared_directory_and_volume_of_another_user_are_accepted(cluster, command):
    shared_path = create_directory(cluster.directory / "shared", 0o1777)
    for path in (create_directory(shared_path / "own", 0o755),
                 create_directory(cluster.directory / "volume", 0o755, OTHER_USER_ID)):
        assert start_command(cluster, command, path).is_running()


@requires_root
def test_mounted_volume_of_another_user_in_a_shared_directory_is_accepted(cluster):
    shared_path = create_directory(cluster.directory / "shared", 0o1777)
    volume_path = create_directory(shared_path / "volume", 0o755)
    namespace = cluster.enter_context(Namespace("mount"))
    memory_path = Path(cluster.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    namespace.run_command("mount", "--bind",
                          create_directory(memory_path / "volume", 0o777, OTHER_USER_ID),
                          volume_path)
    cluster.prefix = namespace.prefix
    assert start_command(cluster, "worker", volume_path).is_running()


@requires_root
def test_own_state_is_accepted_in_a_shared_directory_of_a_mount_that_maps_owners(cluster):
    shared_path = create_directory(cluster.directory / "shared", 0o1777)
    state_path = create_directory(shared_path / "state", 0o777, OTHER_USER_ID)
    mount = cluster.enter_context(subprocess.Popen(
        ["unshare", "--mount", "bindfs", "-f", f"--create-for-user={OTHER_USER_ID}", shared_path,
         shared_path]))
    cluster.callback(mount.kill)
    wait_until(lambda: Path(f"/proc/{mount.pid}/root{shared_path}").stat().st_dev
               != shared_path.stat().st_dev, "bindfs is mounted")
    cluster.prefix = ("nsenter", f"--target={mount.pid}", "--mount")
    assert start_command(cluster, "coordinator", state_path).is_running()


def test_runs_are_private_in_a_directory_that_is_not(cluster):
    scratch_path = create_directory(cluster.directory / "volume", 0o777)
    create_directory(scratch_path / "rangesort-worker-0", 0o777)
    [worker] = cluster.start(1, scratch_directory=scratch_path)
    cluster.run_job(create_job(cluster.storage, make_records(1000), "--prepare"))
    assert {stat.S_IMODE(path.stat().st_mode) for path in worker.list_run_files()} == {0o600}


def test_address_file_is_not_written_through_a_prepared_link(cluster):
    private_path, address_path = cluster.directory / "private", cluster.directory / "address"
    private_path.write_text("private")
    address_path.with_suffix(".tmp").symlink_to(private_path)
    coordinator = cluster.start_coordinator("--address-file", address_path)
    wait_until(address_path.exists, "the address file exists")
    assert private_path.read_text() == "private"
    assert address_path.read_text() == coordinator.address + "\n"


def test_file_name_cannot_forge_a_log_line(cluster):
    forged_line = "2027-01-01T00:00:00.000Z info pid=1 job_succeeded job_id=0123456789abcdef"
    records = make_records(30_000)
    cluster.storage.write_file(f"input/a\x1b[2J\n{forged_line}\n.gz",
                               compress_gzip(records.tobytes())[:-2000])
    cluster.start(1)
    cluster.run_job(Job(cluster.storage, records), expected_status=1)
    for process in cluster.processes:
        assert "\x1b" not in process.read_log()
        assert f"a\\x1b[2J\\x0a{forged_line}\\x0a.gz" in process.read_log()


@pytest.mark.parametrize("has_secret_file", [False, True])
def test_http_address_beyond_loopback_needs_an_explicit_secret_file(cluster, has_secret_file):
    namespace = cluster.enter_context(Namespace("net"))
    namespace.run_command("ip", "link", "set", "lo", "up")
    if not has_secret_file:
        del cluster.environment["RANGESORT_SECRET_FILE"]
    address_path = cluster.directory / "addresses"
    coordinator = cluster.start_process(
        "coordinator", "--state", cluster.state_url, "--listen", "127.0.0.1:0",
        "--http", "0.0.0.0:0", "--address-file", address_path, prefix=namespace.prefix)
    wait_until(lambda: address_path.exists() or not coordinator.is_running(),
               "the coordinator listens or exits")
    assert address_path.exists() == has_secret_file
    if not has_secret_file:
        assert coordinator.wait_for_exit() == 2
        assert "requires --secret-file" in coordinator.read_log()
