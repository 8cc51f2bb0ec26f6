"""Some writers leave a version unchanged, so input is read twice if it is recent, or on a mount
that hides writes."""

import gzip
import mmap
import os
import tempfile
import time
from pathlib import Path

import pytest

from support.checker import check_output
from support.fuse_mounts import mount_storage
from support.gated_job import GatedJob
from support.hosts import make_host_name_prefix
from support.namespace import Namespace
from support.open_writers import rewrite_between_maps, store_through_mapping
from support.process import wait_until
from support.records import Job, make_records


@pytest.fixture
def path(cluster):
    (cluster.storage.root / "input").mkdir(parents=True)
    return cluster.storage.root / "input/a.dat"


def test_rewrite_through_a_mapping_on_tmpfs_gives_the_new_version(cluster, path):
    directory = cluster.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
    path.symlink_to(Path(directory, path.name))
    check_output(rewrite_between_maps(cluster, path, store_through_mapping), is_cleaned_up=False)


@pytest.mark.large  # Nothing can set a change time, so the file must age for over a minute.
@pytest.mark.parametrize("file_system", ["tmpfs", "overlay"])
def test_rewrite_through_an_old_mapping_gives_the_new_version(cluster, path, file_system):
    namespace = cluster.enter_context(Namespace("mount"))
    cluster.prefix = namespace.prefix
    options = []
    for name in ("lowerdir", "upperdir", "workdir"):
        (cluster.directory / name).mkdir()
        options.append(f"{name}={cluster.directory / name}")
    namespace.run_command("mount", "-t", file_system, file_system, path.parent, "-o",
                          ",".join(options) if file_system == "overlay" else "size=10M")
    job = Job(cluster.storage, make_records(1000, seed=3), ("input",))
    cluster.start(1)
    with open(namespace.resolve_path(path), "w+b") as file:
        file.truncate(job.records.nbytes)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = make_records(1000).tobytes()
            change_time = os.fstat(file.fileno()).st_ctime
            wait_until(lambda: time.time() - change_time > 62, "the file is old")
            cluster.run_client("submit", "--prepare", *job.get_options())
            mapping[:] = job.records.tobytes()
            if os.fstat(file.fileno()).st_ctime != change_time:
                assert file_system == "overlay"
                pytest.skip("vm.dirty_expire_centisecs has caused a writeback")
    cluster.run_job(job)
    check_output(job, is_cleaned_up=False)


@pytest.mark.parametrize("age_seconds", [0, 3600])
def test_rewrite_on_an_sshfs_server_gives_the_new_version(cluster, path, age_seconds):
    def rewrite_with_old_times(mapping, content):
        attributes = path.stat()
        # The client's version must not show the intermediate time.
        temporary_path = path.with_name(".a.dat")
        temporary_path.write_bytes(content)
        os.utime(temporary_path, ns=(attributes.st_atime_ns, attributes.st_mtime_ns))
        temporary_path.rename(path)

    prefix = mount_storage(cluster, options=["dir_cache=no"], file_system="sshfs")
    job = rewrite_between_maps(cluster, path, rewrite_with_old_times, prefix, age_seconds)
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


def test_files_between_two_changed_files_are_not_mapped_again(cluster, path):
    directory = Path(cluster.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    records = make_records(4 * 80_000)
    contents = [records[index * 80_000:(index + 1) * 80_000].tobytes() for index in range(4)]
    mappings = {}
    for index, content in enumerate(contents):
        file_path = path.with_name(f"{index}.dat")
        file_path.symlink_to(directory / file_path.name)
        with open(file_path, "w+b") as file:
            file.write(content)
            file.flush()
            if index in (0, 3):
                mappings[index] = cluster.enter_context(mmap.mmap(file.fileno(), 0))
                mappings[index][:] = make_records(80_000, seed=10 + index).tobytes()
    job = Job(cluster.storage, records, ("input",))
    cluster.start(1, memory="16MiB")
    cluster.run_client("submit", "--prepare", *job.get_options())
    for index, mapping in mappings.items():
        mapping[:] = contents[index]
    maps = cluster.run_job(job)["maps"]
    check_output(job, is_cleaned_up=False)
    assert 0 < maps["reruns"] < maps["total"]


@pytest.mark.parametrize("is_rewritten", [False, True])
def test_gzip_file_is_mapped_again_only_if_its_stored_bytes_differ(cluster, path, is_rewritten):
    directory = Path(cluster.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    records = make_records(30_000)
    old_records = records.copy()
    if is_rewritten:
        old_records[-1] = make_records(1, seed=9)[0]
    path.with_name("a.gz").write_bytes(gzip.compress(records[:1000].tobytes()))
    path.with_name("b.gz").symlink_to(directory / "b.gz")
    # Level 0 gives both versions the same size.
    old_content, content = (gzip.compress(version[1000:].tobytes(), compresslevel=0, mtime=0)
                            for version in (old_records, records))
    job = Job(cluster.storage, records, ("input",))
    cluster.start(1, faults="second_read.start=sleep:0")
    with open(directory / "b.gz", "w+b") as file:
        file.truncate(len(content))
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = old_content
            change_time = os.fstat(file.fileno()).st_ctime_ns
            cluster.run_client("submit", "--prepare", *job.get_options())
            mapping[:] = content
            assert os.fstat(file.fileno()).st_ctime_ns == change_time
    maps = cluster.run_job(job)["maps"]
    check_output(job, is_cleaned_up=False)
    assert cluster.count_faults("second_read.start") > 0
    assert maps["reruns"] == int(is_rewritten)


def test_read_errors_of_one_host_are_no_change(cluster):
    gated = GatedJob(cluster, "second_read.start", 1)
    gated.add_workers(1)
    gated.submit()
    wait_until(lambda: cluster.count_faults("second_read.start") > 0, "the second read starts")
    prefix = make_host_name_prefix(cluster.enter_context(Namespace("mount")), "other-host")
    for _ in range(4):
        cluster.start_worker(prefix=prefix, faults="second_read.start=eio@2+")

    def has_task_failed_on_whole_host():
        task_names = [event["message"].split(" worker_id=")[0]
                      for event in gated.list_events("task_failed")]
        return any(task_names.count(name) >= 4 for name in task_names)

    wait_until(lambda: has_task_failed_on_whole_host()
               or cluster.get_status(gated.job_id)["maps"]["reruns"] > 0, "the reads are retried")
    assert gated.run_to_success()["maps"]["reruns"] == 0
