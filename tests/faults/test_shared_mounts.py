"""File systems with unstable inode numbers, and kernels without statx."""

import shutil
import subprocess

import pytest

from support.checker import check_output
from support.depot_files import DepotFiles
from support.fuse_mounts import mount_storage
from support.gated_job import GatedJob
from support.namespace import Namespace
from support.process import wait_until
from support.records import Job, create_job, make_records

RANGE_COUNT = 4


@pytest.fixture
def job(storage):
    return create_job(storage, make_records(20_000), "--ranges", RANGE_COUNT)


def start_mounted_cluster(cluster, coordinator_faults="", file_system="unionfs"):
    coordinator = cluster.start_coordinator(prefix=mount_storage(cluster, file_system=file_system),
                                            faults=coordinator_faults)
    for _ in range(2):
        cluster.start(1, prefix=mount_storage(cluster, file_system=file_system))
    return coordinator


def replace_with_same_time(path):
    replacement = path.with_name(".replacement")
    replacement.write_bytes(path.read_bytes()[::-1])
    shutil.copystat(path, replacement)
    replacement.rename(path)


@pytest.mark.parametrize("file_system", ["unionfs", "sshfs"])
def test_job_on_one_mount_for_each_process_repeats_nothing(cluster, job, file_system):
    start_mounted_cluster(cluster, file_system=file_system)
    status = cluster.run_job(job)
    check_output(job)
    assert status["maps"]["reruns"] == status["reduces"]["reruns"] == 0
    assert status["input_warning"] is None


@pytest.mark.parametrize("file_system", ["unionfs", "sshfs"])
def test_successor_on_another_mount_publishes_the_linked_files(cluster, job, file_system):
    cluster.reserve_standby_address()
    leader = start_mounted_cluster(cluster, "publish.rename=kill@1", file_system)
    job_id = cluster.submit_job(job)
    leader.wait_for_fault("publish.rename")
    cluster.start_coordinator(prefix=mount_storage(cluster, file_system=file_system))
    assert cluster.wait_for_job(job_id)["reduces"]["reruns"] == 0
    check_output(job)


@pytest.mark.parametrize("mounted_role", ["coordinator", "worker"])
def test_job_on_an_sshfs_client_and_its_server_repeats_nothing(cluster, job, mounted_role):
    prefix = mount_storage(cluster, options=["dir_cache=no"], file_system="sshfs")
    cluster.start_coordinator(prefix=prefix if mounted_role == "coordinator" else ())
    cluster.start(1, prefix=prefix if mounted_role == "worker" else ())
    status = cluster.run_job(job)
    check_output(job)
    assert status["maps"]["reruns"] == status["reduces"]["reruns"] == 0
    assert status["input_warning"] is None
    cluster.prefix = prefix if mounted_role == "coordinator" else ()
    cluster.run_client("verify", cluster.storage.get_url(job.output))


def test_files_rewritten_within_the_resolution_of_their_times_are_sorted_again(cluster):
    cluster.prefix = mount_storage(cluster, options=["dir_cache=no"], file_system="sshfs")
    gated_job = GatedJob(cluster, "map.start", 3, job=Job(cluster.storage, make_records(0)))
    gated_job.add_workers(1)
    files = DepotFiles(cluster, "raw.dat", file_count=4)
    gated_job.job = files.get_job()
    gated_job.submit()
    gated_job.wait_for_status(lambda status: status["maps"]["completed"] == 2)
    for index in range(4):
        files.write_file(index, make_records(len(files.records[index]), seed=100 + 2 * index))
    gated_job.job = files.get_job()
    gated_job.run_to_success()


def test_file_that_a_cached_listing_lacks_is_sorted(cluster):
    cluster.prefix = mount_storage(cluster, file_system="sshfs")
    cluster.start(1)
    files = DepotFiles(cluster, "raw.dat", file_count=1)
    list_command = [*cluster.prefix, "ls", cluster.storage.get_url("input")]
    names = subprocess.check_output(list_command)
    files.write_file(1)
    assert subprocess.check_output(list_command) == names
    cluster.run_job(files.get_job())
    check_output(files.get_job())


def test_standby_with_a_cached_listing_does_not_fence_a_live_leader(cluster):
    cluster.reserve_standby_address()
    leader = cluster.start_coordinator()
    cluster.start(1)
    standby = cluster.start_coordinator(
        "--standby", prefix=mount_storage(cluster, file_system="sshfs"),
        faults="coordinator.before_log.epoch=sleep:0")
    wait_until(lambda: standby.count_faults("coordinator.before_log.epoch") >= 2
               or "became leader" in standby.read_log(), "the standby attempts two takeovers")
    assert "became leader" not in standby.read_log()
    leader.kill()
    standby.wait_for_log("became leader")


def test_coordinator_survives_eperm_for_a_segment_that_another_has_linked(cluster):
    """sshfs gives that error if the name appears between the kernel's lookup and the link."""
    cluster.reserve_standby_address()
    gate = cluster.create_gate()
    trace_path = cluster.directory / "logs/system_calls.txt"
    loser = cluster.start_coordinator(faults=gate.make_rule("create.link"), prefix=(
        "strace", "--follow-forks", "--seccomp-bpf", "-o", trace_path, "--trace=link",
        "--inject=link:error=EPERM:when=1"))
    loser.wait_for_fault("create.link")
    cluster.start_coordinator().wait_for_log("became leader")
    gate.open()
    loser.wait_for_log("became leader|hard links")
    assert "hard links" not in loser.read_log()
    assert "(INJECTED)" in trace_path.read_text()


@pytest.mark.parametrize("is_mounted", [False, True], ids=["local", "fuse"])
@pytest.mark.parametrize("point", ["publish.start", "publish.link"])
def test_staged_file_replaced_after_the_decision_is_recomputed(cluster, job, is_mounted, point):
    gate = cluster.create_gate()
    if is_mounted:
        coordinator = start_mounted_cluster(cluster, coordinator_faults=gate.make_rule(point))
    else:
        coordinator = cluster.start_coordinator(faults=gate.make_rule(point))
        cluster.start(1)
    job_id = cluster.submit_job(job)
    coordinator.wait_for_fault(point)
    replace_with_same_time(max(cluster.storage.root.glob(".output.*/part-*.dat")))
    gate.open()
    assert cluster.wait_for_job(job_id)["reduces"]["reruns"] == 1
    check_output(job)


@pytest.mark.parametrize("point", ["output.stat", "publish.link_checked"])
def test_staged_file_replaced_between_two_system_calls_is_recomputed(cluster, storage, point):
    job = create_job(storage, make_records(1000), "--ranges", 1)
    gate = cluster.create_gate()
    cluster.start_coordinator(faults=gate.make_rule(point))
    cluster.start(1, faults=gate.make_rule(point))
    job_id = cluster.submit_job(job)
    wait_until(lambda: cluster.count_faults(point), f"a process reaches point={point}")
    replace_with_same_time(*storage.root.glob(".output.*/part-*.dat"))
    gate.open()
    assert cluster.wait_for_job(job_id)["reduces"]["reruns"] == 1
    check_output(job)


def test_subdirectory_with_the_inode_number_of_its_parent_is_read(cluster, storage):
    """The roots of two file systems below one mount, as with btrfs subvolumes over NFS."""
    namespace = cluster.enter_context(Namespace("mount"))
    root = namespace.resolve_path(storage.root)
    records = make_records(1000)
    for path, part in (("input", records[:400]), ("input/depot", records[400:])):
        (root / path).mkdir()
        namespace.run_command("mount", "-t", "tmpfs", "tmpfs", storage.root / path)
        (root / path / "a.dat").write_bytes(part.tobytes())
    cluster.prefix = mount_storage(cluster, namespace, ["use_ino"])
    if not (root / "input").samefile(root / "input/depot"):
        pytest.skip("this kernel numbers the inodes of all tmpfs mounts together")
    cluster.start(1)
    job = Job(storage, records)
    cluster.run_job(job)
    check_output(job)


def test_job_succeeds_on_a_kernel_without_statx(cluster, job):
    trace_path = cluster.directory / "logs/system_calls.txt"
    cluster.prefix = ("strace", "--follow-forks", "--seccomp-bpf", "-o", trace_path,
                      "--trace=statx", "--inject=statx:error=ENOSYS")
    cluster.run_command("sort", *job.get_options(), "--workers", 1, "--memory", "16MiB",
                        "--scratch", cluster.directory / "scratch",
                        environment={"ASAN_OPTIONS": "detect_leaks=0"})
    check_output(job)
    assert "(INJECTED)" in trace_path.read_text()
