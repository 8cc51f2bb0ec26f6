"""Absent storage that a coordinator has not used yet, or that stays in its mount table."""

import pytest

from support.checker import check_output, read_manifest
from support.gated_job import GatedJob
from support.namespace import Namespace
from support.process import wait_until
from support.records import create_job, make_records, write_records
from support.storage import PosixStorage


@pytest.fixture
def host(cluster):
    namespace = cluster.enter_context(Namespace("mount"))
    cluster.prefix = namespace.prefix
    return namespace


def bind_volume(cluster, host, relative_path, name="volume"):
    volume, path = PosixStorage(cluster.directory / name), cluster.storage.root / relative_path
    path.mkdir(parents=True, exist_ok=True)
    host.run_command("mount", "--bind", volume.root, path)
    return volume


def replace_link(path, target_path):
    """A link stands for a mount on a file server, which changes no mount table of the cluster."""
    path.unlink(missing_ok=True)
    path.symlink_to(target_path)


def check_submit_waits(cluster, job, message, *options):
    client = cluster.start_process("submit", *cluster.get_coordinator_option(), *job.get_options(),
                                   *options)
    client.wait_for_log(f"{message}|succeeded|prepared")
    client.kill()
    assert message in client.read_log()


@pytest.mark.parametrize("options", [(), ("--prepare",)], ids=["sort", "prepare"])
def test_prepared_job_keeps_the_files_of_an_unmounted_server_disk(cluster, storage, options):
    bare_path, link_path = cluster.directory / "bare", storage.root / "input/depot"
    bare_path.mkdir()
    job = create_job(storage, make_records(1000))
    volume = PosixStorage(cluster.directory / "volume")
    cluster.start(1)
    write_records(volume, "night", make_records(500, seed=3), file_count=1)
    replace_link(link_path, volume.root)
    cluster.run_client("submit", "--prepare", *job.get_options())
    replace_link(link_path, bare_path)
    check_submit_waits(cluster, job, "like a mount point without its mount", *options)
    if options:  # The operator leaves the depot out.
        cluster.run_client("submit", *job.get_options(), "--exclude", "depot")
        check_output(job)
    else:
        replace_link(link_path, volume.root)
        assert cluster.run_job(job)["maps"]["reruns"] == 0
        assert read_manifest(job)["record_count"] == 1500


def test_state_behind_a_link_on_an_absent_mount_is_not_created_again(cluster, storage, host):
    volume = bind_volume(cluster, host, "mount")
    (volume.root / "release").mkdir()
    (volume.root / "current").symlink_to("release")
    cluster.state_url = storage.root / "mount/current/state"
    cluster.reserve_standby_address()
    coordinator = cluster.start_coordinator()
    coordinator.wait_for_log("became leader")
    coordinator.kill()
    host.run_command("umount", storage.root / "mount")
    cluster.start_coordinator().wait_for_log("became leader|no longer mounted")
    assert list((storage.root / "mount").iterdir()) == []


@pytest.mark.parametrize("is_reused", [False, True], ids=["empty", "reused"])
def test_restart_knows_a_mount_that_it_had_at_its_start_and_never_used(
        cluster, storage, host, is_reused):
    bind_volume(cluster, host, "mount")
    job = create_job(storage, make_records(1000), output="mount/night")
    coordinator = cluster.start_coordinator()
    cluster.wait_for_recorded_mounts()
    coordinator.kill()
    host.run_command("umount", storage.root / "mount")
    if is_reused:
        storage.write_file("mount/other", b"")
    coordinator.start()
    cluster.start(1)
    if is_reused:
        cluster.run_job(job)
    else:
        check_submit_waits(cluster, job, "is no longer mounted")
        assert list((storage.root / "mount").iterdir()) == []


@pytest.mark.parametrize("fault", ["covered", "server_disk"])
def test_output_is_not_staged_again_while_its_disk_is_hidden(cluster, storage, host, fault):
    path, bare_path = storage.root / "data/sorted", cluster.directory / "bare"
    bare_path.mkdir()
    job = create_job(storage, make_records(24_000), "--ranges", 24, output="data/sorted/night")
    if fault == "covered":
        volume = bind_volume(cluster, host, "data/sorted")
    else:
        volume = PosixStorage(cluster.directory / "volume")
        path.parent.mkdir()
        path.mkdir()
    gated = GatedJob(cluster, job=job)
    gated.add_workers(1)
    gated.run_to_gate()
    if fault == "covered":
        bare_path = bind_volume(cluster, host, "data", name="parent").root
    else:
        path.rename(volume.root / "sorted")
        replace_link(path, bare_path)
    gated.gate.open()
    status = cluster.wait_for_status(gated.job_id, lambda status: status["state"] != "running"
                                     or "mount" in (status["blocked_reason"] or ""))
    assert status["state"] == "running" and list(bare_path.iterdir()) == []
    if fault == "covered":
        host.run_command("umount", "--lazy", path.parent)
    else:
        replace_link(path, volume.root / "sorted")
    assert cluster.wait_for_job(gated.job_id)["state"] == "succeeded"


def test_job_without_ranges_does_not_stage_beneath_an_unmounted_server_disk(cluster, storage):
    path, bare_path = storage.root / "sorted", cluster.directory / "bare"
    bare_path.mkdir()
    job = create_job(storage, make_records(1000), output="sorted/night")
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule("coordinator.after_inspection"))
    cluster.start(1)
    path.mkdir()
    client = cluster.start_process("submit", *cluster.get_coordinator_option(), *job.get_options())
    coordinator.wait_for_fault("coordinator.after_inspection")
    disk_path = path.rename(cluster.directory / "disk")
    replace_link(path, bare_path)
    gate.open()
    client.wait_for_log("like a mount point|succeeded")
    assert list(bare_path.iterdir()) == []
    replace_link(path, disk_path)
    assert client.wait_for_exit() == 0
    check_output(job)


# Unmounts between two system calls, and unmounts that leave a mount point behind.


def run_job_on_mount(cluster):
    """Returns the namespace, the mount point and the job."""
    host = cluster.enter_context(Namespace("mount"))
    cluster.prefix = host.prefix
    mount_point = cluster.storage.root / "mount"
    host.mount_tmpfs(mount_point, 10_000_000)
    job = create_job(cluster.storage, make_records(1000), output="mount/first")
    cluster.start(1)
    cluster.run_job(job)
    return host, mount_point, job


def test_file_system_that_was_mounted_twice_can_be_mounted_once(cluster):
    host, mount_point, job = run_job_on_mount(cluster)
    host.run_command("mount", "--bind", mount_point, mount_point)
    cluster.run_job(job.replace(output="mount/second"))
    host.run_command("umount", "--lazy", mount_point)
    cluster.run_job(job.replace(output="mount/third"))


def test_unmount_after_the_mount_check_leaves_nothing_beneath_the_mount_point(cluster, storage):
    host = cluster.enter_context(Namespace("mount"))
    mount_point = storage.root / "mount"
    host.mount_tmpfs(mount_point, 10_000_000)
    gate = cluster.create_gate()
    # The first directory is that of the state.
    coordinator = cluster.start_coordinator(
        prefix=host.prefix, faults=gate.make_rule("storage.prepare_directory", 2))
    job_id = cluster.submit_job(create_job(storage, make_records(1000), output="mount/night"))
    coordinator.wait_for_fault("storage.prepare_directory")
    host.run_command("umount", "--lazy", mount_point)
    gate.open()
    cluster.wait_for_status(
        job_id, lambda status: "no longer mounted" in (status["blocked_reason"] or ""))
    assert list(mount_point.iterdir()) == []


@pytest.mark.parametrize("point", ["create.write", "create.link"])
def test_unmount_during_a_log_write_leaves_nothing_beneath_the_state(cluster, storage, point):
    host = cluster.enter_context(Namespace("mount"))
    cluster.state_url = mount_point = storage.root / "mount"
    host.mount_tmpfs(mount_point, 10_000_000)
    gate = cluster.create_gate()
    gate.open()
    coordinator = cluster.start_coordinator(prefix=host.prefix, faults=gate.make_rule(point))
    coordinator.wait_for_log("became leader")
    fault_count = coordinator.count_faults(point, "block")
    gate.close()
    cluster.start_process("submit", *cluster.get_coordinator_option(),
                          *create_job(storage, make_records(1000)).get_options())
    wait_until(lambda: coordinator.count_faults(point, "block") > fault_count, "a write starts")
    host.run_command("umount", "--lazy", mount_point)
    gate.open()
    coordinator.wait_for_log("no longer mounted")
    # Each retry of the write ends at the first check, before it creates a file.
    assert list(mount_point.iterdir()) == []


@pytest.mark.parametrize("restarts", [False, True], ids=["same_process", "restarted"])
def test_output_is_not_published_on_a_file_system_that_its_mount_has_covered(
        cluster, storage, restarts):
    host = cluster.enter_context(Namespace("mount"))
    mount_point = storage.root / "mount"
    host.mount_tmpfs(mount_point, 10_000_000)
    host.run_command("mount", "-t", "tmpfs", "upper", mount_point)
    cluster.prefix = host.prefix
    cluster.start_coordinator()
    job_id = cluster.submit_job(create_job(storage, make_records(1000), output="mount/night"))
    host.run_command("umount", "--lazy", mount_point)
    if restarts:
        cluster.coordinators[0].restart()
    cluster.start(1)
    status = cluster.wait_for_status(job_id, lambda status: status["state"] == "succeeded"
                                     or "no longer mounted" in (status["blocked_reason"] or ""))
    assert status["state"] != "succeeded" and "layer_count=2" in status["blocked_reason"]
    host.run_command("mount", "-t", "tmpfs", "upper", mount_point)
    cluster.wait_for_job(job_id)
