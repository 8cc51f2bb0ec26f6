"""A drain ends only once the runs are deleted, and delays no commit."""

import shutil

import pytest

from support.checker import check_output
from support.gated_job import GatedJob
from support.namespace import Namespace
from support.process import wait_until
from support.records import create_job, make_random_records, make_records


def prepare_job(cluster):
    job = create_job(cluster.storage, make_random_records(10_000), key="0:10")
    assert cluster.run_client("submit", *job.get_options(), "--prepare")["state"] == "prepared"


def drain_worker(cluster, worker):
    cluster.run_client("drain", cluster.get_worker_status(worker)["worker_id"], "--discard-runs")


def wait_for_session_end(cluster, worker):
    wait_until(lambda: cluster.get_worker_status(worker)["state"] in ("drained", "lost"),
               "the worker's session ends")
    return cluster.get_worker_status(worker)


@pytest.mark.parametrize("command, cause", [
    (("mount", "-o", "remount,ro,bind"), "Read-only file system"),
    (("umount", "--lazy"), "was unmounted or moved"),
])
def test_worker_that_cannot_delete_its_runs_is_listed_as_lost(cluster, command, cause):
    namespace = cluster.enter_context(Namespace("mount"))
    disk, mount_point = cluster.directory / "disk", cluster.directory / "mount"
    disk.mkdir()
    mount_point.mkdir()
    namespace.run_command("mount", "--bind", disk, mount_point)
    [worker] = cluster.start(1, scratch_directory=mount_point, prefix=namespace.prefix)
    prepare_job(cluster)
    namespace.run_command(*command, mount_point)
    drain_worker(cluster, worker)
    status = wait_for_session_end(cluster, worker)
    assert list(disk.glob("*/*.run"))
    assert status["state"] == "lost"
    assert cause in status["problem"] and str(mount_point) in status["problem"]
    assert worker.wait_for_exit() == 5
    assert cause in worker.read_log()


def test_cluster_does_not_restart_a_worker_whose_drain_has_failed(cluster):
    cluster.start_coordinator()
    host = cluster.start_process("cluster", "--directory", cluster.directory / "host", "--workers",
                                 1, "--memory", "16MiB", *cluster.get_coordinator_option())
    [status] = wait_until(cluster.list_workers, "the worker joins")
    prepare_job(cluster)
    [directory] = cluster.directory.glob("host/scratch/worker-0/*")
    directory.rename(cluster.directory / "moved")
    cluster.run_client("drain", status["worker_id"], "--discard-runs")
    host.wait_for_log("worker-0.*restart")
    assert "is not restarted" in host.read_log() and str(directory) in host.read_log()
    [status] = cluster.list_workers()
    assert status["state"] == "lost" and str(directory) in status["problem"]


def test_worker_that_dies_before_it_deletes_its_runs_is_listed_as_lost(cluster):
    [worker] = cluster.start(1, faults="scratch.drain=kill")
    prepare_job(cluster)
    drain_worker(cluster, worker)
    worker.wait_for_kill("scratch.drain")
    assert worker.list_run_files()
    assert wait_for_session_end(cluster, worker)["state"] == "lost"


@pytest.mark.parametrize("is_scratch_deleted", [False, True])
def test_worker_without_remaining_runs_is_listed_as_drained(cluster, is_scratch_deleted):
    [worker] = cluster.start(1)
    prepare_job(cluster)
    assert worker.list_run_files()
    if is_scratch_deleted:
        shutil.rmtree(worker.scratch_directory)
    drain_worker(cluster, worker)
    status = wait_for_session_end(cluster, worker)
    assert status["state"] == "drained" and not status["problem"]
    assert worker.list_run_files() == []
    assert worker.wait_for_exit() == 0


@pytest.mark.parametrize("returns_before_deletion", [False, True])
def test_worker_that_deletes_its_runs_during_a_restart_of_the_coordinator_is_drained(
        cluster, returns_before_deletion):
    coordinator = cluster.start_coordinator()
    gate = cluster.create_gate()
    [worker] = cluster.start(1, faults=gate.make_rule("scratch.drain"))
    prepare_job(cluster)
    drain_worker(cluster, worker)
    wait_until(lambda: worker.count_faults("scratch.drain"), "the deletion starts")
    coordinator.kill()
    if returns_before_deletion:
        coordinator.start()
        cluster.list_workers()
    gate.open()
    wait_until(lambda: not worker.list_run_files(), "the runs are deleted")
    if not returns_before_deletion:
        coordinator.start()
    assert worker.wait_for_exit() == 0
    assert [status["state"] for status in cluster.list_workers()] == ["drained"]


def test_workers_are_lost_if_none_returns_after_a_restart_of_the_coordinator(cluster):
    coordinator = cluster.start_coordinator()
    workers = cluster.start(2)
    prepare_job(cluster)
    coordinator.kill()
    for worker in workers:
        worker.kill()
    coordinator.start()
    wait_until(lambda: [status["state"] for status in cluster.list_workers()] == ["lost"] * 2,
               "both workers are lost")
    workers[0].start()
    wait_until(lambda: {status["state"] for status in cluster.list_workers()} == {"alive", "lost"},
               "the restarted worker is alive")


# A draining worker reads ranges back only if no other worker can.


@pytest.mark.parametrize("has_other_worker", [False, True])
def test_job_succeeds_if_a_worker_is_drained_in_the_last_range(cluster, has_other_worker):
    job = create_job(cluster.storage, make_records(1000), "--ranges", 1)
    gated = GatedJob(cluster, "reduce.start", 1, job)
    [worker] = gated.add_workers(1, faults="verify.start=sleep:0")
    gated.submit()
    worker.wait_for_fault("reduce.start", "block")
    worker_id = cluster.run_client("workers")["workers"][0]["worker_id"]
    if has_other_worker:
        gated.add_workers(1)
    cluster.run_client("drain", worker_id)
    gated.gate.open()
    status = gated.wait_for_status(lambda status: status["state"] == "succeeded" or (
        status["phase"] == "commit" and "no worker" in (status["blocked_reason"] or "")))
    assert status["state"] == "succeeded"
    assert worker.wait_for_exit() == 0
    assert worker.count_faults("verify.start", "sleep") == (0 if has_other_worker else 1)
    check_output(job, is_cleaned_up=False)


def test_job_is_not_blocked_while_a_draining_worker_reads_it_back(cluster):
    job = create_job(cluster.storage, make_records(1000), "--ranges", 1)
    gated = GatedJob(cluster, "verify.start", 1, job)
    [worker] = gated.add_workers(1)
    gated.submit()
    worker.wait_for_fault("verify.start", "block")
    cluster.run_client("drain", cluster.run_client("workers")["workers"][0]["worker_id"])
    status = gated.wait_for_status(lambda status: status["phase"] == "commit")
    assert "no worker" not in (status["blocked_reason"] or "")
    gated.gate.open()
    gated.wait_for_status(lambda status: status["state"] == "succeeded")
