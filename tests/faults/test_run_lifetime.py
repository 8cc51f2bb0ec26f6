"""Runs stay as long as their job, and no longer, also in subdirectories that no worker uses."""

import os
import shutil
import time

import pytest

from support.checker import check_output
from support.process import wait_until
from test_scratch_disks import create_random_job, prepare_job


def prepare_on_second_subdirectory(cluster, job):
    """Returns two workers with one --scratch. The first is stopped, the second holds every run."""
    directory = cluster.directory / "shared"
    first, second = (cluster.start(1, scratch_directory=directory)[0] for _ in range(2))
    cluster.run_client("drain", cluster.get_worker_status(first)["worker_id"])
    assert first.wait_for_exit() == 0
    prepare_job(cluster, job)
    assert {path.parent.name for path in second.list_run_files()} == {"rangesort-worker-1"}
    return first, second


def test_restarted_worker_keeps_its_runs_after_the_drain_of_one_with_the_same_scratch(cluster):
    job = create_random_job(cluster, 10_000)
    _, worker = prepare_on_second_subdirectory(cluster, job)
    worker.terminate()
    worker.start()
    cluster.wait_for_workers()
    status = cluster.run_job(job)
    check_output(job)
    assert status["maps"]["reruns"] == 0


def test_workers_that_restart_in_their_original_order_keep_their_subdirectories(cluster):
    directory = cluster.directory / "shared"
    workers = [cluster.start(1, scratch_directory=directory)[0] for _ in range(2)]
    worker_ids = [cluster.get_worker_status(worker)["worker_id"] for worker in workers]
    for index, worker in enumerate(workers):
        worker.terminate()
        # A run of another cluster. The second subdirectory has the newer one.
        name = "-".join([f"{index + 1:016x}"] * 3) + ".run"
        path = directory / f"rangesort-worker-{index}" / name
        path.touch()
        os.utime(path, (time.time() - 120 + 60 * index,) * 2)
    for worker in workers:
        worker.start()
        cluster.wait_for_workers()
    assert [cluster.get_worker_status(worker)["worker_id"] for worker in workers] == worker_ids


@pytest.mark.parametrize("is_survivor_stopped", [False, True])
def test_runs_of_a_lost_worker_are_deleted_from_shared_scratch_with_their_job(
        cluster, is_survivor_stopped):
    job = create_random_job(cluster, 10_000)
    directory = cluster.directory / "shared"
    [lost_worker] = cluster.start(1, scratch_directory=directory)
    prepare_job(cluster, job)
    [survivor] = cluster.start(1, scratch_directory=directory)
    lost_worker.kill()
    lost_paths = survivor.list_run_files()
    foreign_path = lost_paths[0].with_name("-".join(["0123456789abcdef"] * 3) + ".run")
    foreign_path.touch()
    for path in (*lost_paths, foreign_path):
        os.utime(path, (time.time() - 60,) * 2)
    if is_survivor_stopped:
        job_id = cluster.run_client("submit", *job.get_options(), "--prepare")["job_id"]
        survivor.terminate()
        cluster.run_client("cancel", job_id)
        for path in directory.glob("rangesort-worker-1/*.run"):
            path.rename(path.with_name("f" * 16 + path.name[16:]))
        survivor.start()
    else:
        cluster.run_job(job)
        check_output(job)
    wait_until(lambda: not any(path.exists() for path in lost_paths), "the lost runs are deleted",
               timeout_seconds=30)
    assert foreign_path.exists()


@pytest.mark.parametrize("has_logs", [True, False])
def test_cluster_with_fewer_workers_uses_and_deletes_the_runs_of_the_others(cluster, has_logs):
    cluster.start_coordinator()
    directory = cluster.directory / "host"

    def start_host(worker_count):
        host = cluster.start_process("cluster", "--directory", directory, "--workers", worker_count,
                                     "--memory", "16MiB", *cluster.get_coordinator_option())
        wait_until(lambda: sum(worker["state"] == "alive" for worker in cluster.list_workers())
                   == worker_count, "the workers join")
        return host

    host = start_host(3)
    job = create_random_job(cluster, 200_000)
    prepare_job(cluster, job)
    assert list(directory.glob("scratch/worker-[12]/*/*.run"))
    host.terminate()
    wait_until(lambda: all(worker["state"] == "lost" for worker in cluster.list_workers()),
               "the workers leave")
    if not has_logs:
        shutil.rmtree(directory / "logs")
        directory = directory.rename(cluster.directory / "moved-host")
    start_host(1)
    assert cluster.run_job(job)["maps"]["reruns"] == 0
    check_output(job)
    wait_until(lambda: not list(directory.glob("**/*.run")), "no run remains")


@pytest.mark.parametrize("retention, age_hours, is_kept",
                         [("168h", 96, True), ("168h", 200, False), ("48h", 96, False)])
def test_runs_are_kept_for_the_time_of_retain_failed(cluster, retention, age_hours, is_kept):
    coordinator = cluster.start_coordinator("--retain-failed", retention)
    [worker] = cluster.start(1)
    prepare_job(cluster, create_random_job(cluster, 10_000))
    worker.terminate()
    # Of a job that the coordinator does not know. It releases the others itself.
    for path in worker.list_run_files():
        path.rename(path.with_name("f" * 16 + path.name[16:]))
    paths = worker.list_run_files()
    assert paths
    for path in paths:
        os.utime(path, (time.time() - age_hours * 3600,) * 2)

    def wait_for_expiry_check():
        count = worker.count_faults("scratch.probe")
        wait_until(lambda: worker.count_faults("scratch.probe") > count + 1, "two probes start")

    coordinator.kill()
    worker.start(faults="scratch.probe=sleep:0")
    wait_for_expiry_check()
    assert worker.list_run_files() == paths
    coordinator.start()
    cluster.wait_for_workers()
    wait_for_expiry_check()
    assert worker.list_run_files() == (paths if is_kept else [])


def test_runs_of_a_prepared_job_survive_a_forward_step_of_the_clock_of_their_worker(cluster):
    """Older modification times are what a worker sees of such a step."""
    [worker] = cluster.start(1)
    prepare_job(cluster, create_random_job(cluster, 10_000))
    worker.terminate()
    paths = worker.list_run_files()
    assert paths
    for path in paths:
        os.utime(path, (time.time() - 4 * 24 * 3600,) * 2)
    worker.start(faults="scratch.probe=sleep:0")
    cluster.wait_for_workers()
    count = worker.count_faults("scratch.probe")
    wait_until(lambda: worker.count_faults("scratch.probe") > count + 1, "two probes start")
    assert worker.list_run_files() == paths
