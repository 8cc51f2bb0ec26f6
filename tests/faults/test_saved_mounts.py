"""Which file of known mounts a coordinator uses, and what the lines of its start cover."""

import contextlib
import os
import time

import pytest

from support.checker import check_output
from support.fuse_mounts import mount_storage
from support.namespace import Namespace
from support.process import wait_until
from support.records import create_job, make_records, write_records
from support.storage import PosixStorage

ABSENT_MOUNT_MESSAGE = "is no longer mounted"


@pytest.fixture
def host(cluster):
    namespace = cluster.enter_context(Namespace("mount"))
    cluster.prefix = namespace.prefix
    return namespace


def bind_volume(cluster, host, path, name="volume"):
    volume = PosixStorage(cluster.directory / name)
    path.mkdir(parents=True, exist_ok=True)
    host.run_command("mount", "--bind", volume.root, path)
    return volume


def is_refused(cluster, job):
    client = cluster.start_process("submit", *cluster.get_coordinator_option(), *job.get_options())
    client.wait_for_log(f"{ABSENT_MOUNT_MESSAGE}|succeeded")
    client.kill()
    return ABSENT_MOUNT_MESSAGE in client.read_log()


def delete_saved_lines(cluster, mount_point):
    [file_path] = (cluster.directory / ".local").rglob("mounts-*")
    lines = file_path.read_text().splitlines(keepends=True)
    file_path.write_text("".join(line for line in lines if not line.startswith(f"{mount_point}\t")))


@pytest.mark.parametrize("state_name, knows_mount", [("other", False), ("./state/", True)])
def test_saved_mounts_apply_only_to_their_state(cluster, storage, host, state_name, knows_mount):
    bind_volume(cluster, host, storage.root / "mount")
    job = create_job(storage, make_records(1000), output="mount/night")
    cluster.state_url = f"{storage.root}/state"
    cluster.reserve_standby_address()
    cluster.start_coordinator().kill()
    host.run_command("umount", storage.root / "mount")
    cluster.state_url = f"{storage.root}/{state_name}"
    cluster.start_coordinator()
    cluster.start(1)
    assert is_refused(cluster, job) == knows_mount


@pytest.mark.parametrize("change", ["missing_mount_point", "bare_volume", "filled_volume"])
def test_restart_checks_an_input_mount_that_it_never_used(cluster, storage, host, change):
    job = create_job(storage, make_records(1000))
    path = storage.root / "input/depot"
    bind_volume(cluster, host, path)
    coordinator = cluster.start_coordinator()
    coordinator.kill()
    host.run_command("umount", path)
    if change == "missing_mount_point":
        path.rmdir()
    else:
        volume = bind_volume(cluster, host, path, name="other-volume")
        if change == "filled_volume":
            volume.write_file("empty.dat", b"")
    coordinator.start()
    cluster.start(1)
    if change != "filled_volume":
        assert is_refused(cluster, job)
        delete_saved_lines(cluster, path)
    cluster.run_job(job)
    check_output(job)


@pytest.mark.parametrize("is_used", [False, True], ids=["unused", "used"])
def test_missing_mount_of_another_host_refuses_a_glob_only_if_it_was_used(
        cluster, storage, is_used):
    job = create_job(storage, make_records(1000))
    (storage.root / "mnt/depot").mkdir(parents=True)
    (storage.root / "input").rename(storage.root / "mnt/depot/night")
    job = job.replace(inputs=("mnt/*/night",))
    mount_point = storage.root / "mnt/scratch"
    cluster.reserve_standby_address()
    with Namespace("mount") as other_host:
        other_host.mount_tmpfs(mount_point, 1_000_000)
        other_coordinator = cluster.start_coordinator(prefix=other_host.prefix)
        if is_used:
            cluster.submit_job(job.replace(output="first"))
        wait_until(lambda: any(f"{mount_point}\t" in path.read_text()
                               for path in (cluster.directory / ".local").rglob("mounts-*")),
                   "the mount is saved")
        other_coordinator.kill()
    mount_point.rmdir()
    cluster.start_coordinator()
    cluster.start(1)
    assert is_refused(cluster, job) == is_used
    if not is_used:
        check_output(job, is_cleaned_up=False)


def test_truncated_file_with_an_old_modification_time_counts_as_an_edit(cluster, storage, host):
    """A truncation sets the size before the modification time."""
    path = storage.root / "input/depot"
    job = create_job(storage, make_records(1000))
    bind_volume(cluster, host, path)
    cluster.start(1)
    cluster.run_job(job)
    cluster.workers[0].kill()
    host.run_command("umount", "--lazy", path)
    cluster.workers[0].start()
    [file_path] = (cluster.directory / ".local").rglob("mounts-*")
    text = file_path.read_text()
    file_path.write_text("")
    os.utime(file_path, (0, 0))
    job = job.replace(output="second")
    assert is_refused(cluster, job)
    assert file_path.read_text() == ""
    file_path.write_text(text)
    delete_saved_lines(cluster, path)
    cluster.run_job(job)


def test_line_stays_deleted_if_the_edit_ends_after_an_empty_read(cluster, storage, host):
    """A FIFO holds the coordinator's periodic read, which returns nothing, until the edit's end."""
    def open_fifo():
        with contextlib.suppress(OSError):  # ENXIO until it has a reader.
            return os.open(file_path, os.O_WRONLY | os.O_NONBLOCK)

    path = storage.root / "input/depot"
    job = create_job(storage, make_records(1000))
    bind_volume(cluster, host, path)
    cluster.start(1)
    cluster.run_job(job)
    cluster.workers[0].kill()
    host.run_command("umount", "--lazy", path)
    cluster.workers[0].start()
    [file_path] = (cluster.directory / ".local").rglob("mounts-*")
    edited_path, fifo_path = cluster.directory / "edited", cluster.directory / "fifo"
    edited_path.write_text("".join(line for line in file_path.read_text().splitlines(keepends=True)
                                   if not line.startswith(f"{path}\t")))
    os.mkfifo(fifo_path)
    fifo_path.rename(file_path)
    descriptor = wait_until(open_fifo, "the coordinator reads the file")
    edited_path.rename(file_path)
    os.close(descriptor)
    assert not is_refused(cluster, job.replace(output="second"))


def test_prepared_file_with_a_future_time_can_be_withdrawn_on_sshfs(cluster, storage):
    job = create_job(storage, make_records(1000))
    write_records(storage, "input/depot", make_records(500, seed=3), file_count=1)
    [path] = (storage.root / "input/depot").iterdir()
    os.utime(path, (time.time() + 7200,) * 2)
    prefix = mount_storage(cluster, file_system="sshfs", options=("dir_cache=no",))
    cluster.state_url = str(cluster.directory / "state")
    cluster.start_coordinator(prefix=prefix)
    cluster.start(1)
    cluster.run_client("submit", "--prepare", *job.get_options())
    path.unlink()
    client = cluster.start_process("submit", *cluster.get_coordinator_option(), *job.get_options())
    client.wait_for_log("like a mount point|succeeded")
    assert "like a mount point" not in client.read_log()
    check_output(job)
