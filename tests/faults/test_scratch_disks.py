"""A worker uses each scratch disk that works, and deletes its runs from each that returns."""

from support.checker import check_output
from support.compressors import compress_zstd
from support.namespace import Namespace
from support.process import wait_until
from support.records import Job, create_job, make_random_records

KEY = "0:10"
DISK_BYTES = 100_000_000


def create_random_job(cluster, record_count, **fields):
    return create_job(cluster.storage, make_random_records(record_count), key=KEY, **fields)


def prepare_job(cluster, job):
    status = cluster.run_client("submit", *job.get_options(), "--prepare")
    assert status["state"] == "prepared"
    return status


def test_job_survives_one_failed_scratch_directory_of_four(cluster):
    records = make_random_records(400_000)
    cluster.storage.write_file("input/a.dat.zst", compress_zstd(records.tobytes()))
    namespace = cluster.enter_context(Namespace("mount"))
    disks = [cluster.directory / f"disk-{index}" for index in range(3)]
    for disk in disks:
        namespace.mount_tmpfs(disk, 100_000_000)
    cluster.start(1, *(part for disk in disks for part in ("--scratch", disk)),
                  prefix=namespace.prefix)
    namespace.run_command("mount", "-o", "remount,ro,bind", disks[1])
    job = Job(cluster.storage, records, key=KEY)
    status = cluster.run_job(job, expected_status=None)
    assert "EROFS" in cluster.read_logs()
    assert status["state"] == "succeeded", status["error"]
    check_output(job)


def test_running_worker_uses_a_scratch_disk_that_was_replaced(cluster):
    namespace = cluster.enter_context(Namespace("mount"))
    disk = cluster.directory / "disk"
    namespace.mount_tmpfs(disk, DISK_BYTES)
    cluster.start(1, scratch_directory=disk, prefix=namespace.prefix)
    namespace.run_command("umount", "--lazy", disk)
    namespace.run_command("mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "tmpfs", disk)
    job = create_random_job(cluster, 10_000)
    status = cluster.run_job(job, expected_status=None)
    assert status["state"] == "succeeded", status["error"]
    check_output(job)


def test_runs_are_deleted_with_their_job_after_an_absence_of_the_scratch_mount(cluster):
    namespace = cluster.enter_context(Namespace("mount"))
    disk, mount_point = cluster.directory / "disk", cluster.directory / "mount"
    disk.mkdir()
    mount_point.mkdir()
    namespace.run_command("mount", "--bind", disk, mount_point)
    [worker] = cluster.start(1, scratch_directory=mount_point, prefix=namespace.prefix)
    job = create_random_job(cluster, 10_000)
    job_id = prepare_job(cluster, job)["job_id"]
    assert list(disk.glob("*/*.run"))
    namespace.run_command("umount", "--lazy", mount_point)
    cluster.run_client("cancel", job_id)
    wait_until(lambda: cluster.get_worker_status(worker)["scratch_used_bytes"] == 0,
               "scratch_used_bytes=0")
    assert list(mount_point.iterdir()) == []
    namespace.run_command("mount", "--bind", disk, mount_point)
    cluster.run_job(job)
    check_output(job)
    wait_until(lambda: not list(disk.glob("*/*.run")), "no run remains")


def test_disk_with_a_write_error_gets_no_further_run(cluster):
    other_disk = cluster.directory / "other-disk"
    [worker] = cluster.start(1, "--scratch", other_disk, faults="scratch.write=eio@1")
    job = create_random_job(cluster, 400_000)
    prepare_job(cluster, job)
    assert worker.count_faults("scratch.write", "eio") == 1
    run_counts = sorted([len(worker.list_run_files()), len(list(other_disk.glob("*/*.run")))])
    assert run_counts[0] == 0 and run_counts[1] > 2
    cluster.run_job(job)
    check_output(job)


def test_runs_are_deleted_once_their_disk_is_writable_again(cluster):
    namespace = cluster.enter_context(Namespace("mount"))
    disk = cluster.directory / "disk"
    disk.mkdir()
    namespace.run_command("mount", "--bind", disk, disk)
    [worker] = cluster.start(1, scratch_directory=disk, prefix=namespace.prefix)
    job = create_random_job(cluster, 10_000)
    prepare_job(cluster, job)
    namespace.run_command("mount", "-o", "remount,ro,bind", disk)
    cluster.run_job(job)
    check_output(job)
    wait_until(lambda: cluster.get_worker_status(worker)["scratch_used_bytes"] == 0,
               "scratch_used_bytes=0")
    assert worker.list_run_files()
    namespace.run_command("mount", "-o", "remount,rw,bind", disk)
    wait_until(lambda: not worker.list_run_files(), "no run remains")
