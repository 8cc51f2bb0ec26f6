"""Open bugs: runs that another cluster deletes, and runs of dropped workers that stay."""

import os
import time

import pytest

from support.checker import check_output
from support.cluster import Cluster
from support.known_bug import expect_bug, mark_known_bug
from support.process import wait_until
from support.storage import PosixStorage
from test_known_capacity import create_random_job, prepare_job


@pytest.fixture
def other_cluster(tmp_path):
    with Cluster(tmp_path / "other-cluster", PosixStorage(tmp_path / "other-storage")) as created:
        yield created


def check_restart_keeps_files(cluster, worker, paths):
    assert paths
    worker.terminate()
    worker.start(faults="scratch.probe=sleep:0")
    cluster.wait_for_workers()
    count = worker.count_faults("scratch.probe")
    wait_until(lambda: worker.count_faults("scratch.probe") > count + 1, "two probes start")
    with expect_bug():
        assert all(path.exists() for path in paths)


@mark_known_bug(165)
def test_release_keeps_the_runs_of_another_cluster_for_the_same_output(cluster, other_cluster):
    directory = cluster.directory / "shared"
    [other_worker] = other_cluster.start(1, scratch_directory=directory)
    [holder] = cluster.start(1, scratch_directory=directory)
    job = create_random_job(cluster, 10_000)
    other_cluster.run_client("cancel", prepare_job(other_cluster, job)["job_id"])
    wait_until(lambda: not holder.list_run_files(), "the cancelled job's runs are deleted")
    prepare_job(cluster, job)
    holder.terminate()
    check_restart_keeps_files(other_cluster, other_worker, holder.list_run_files())


@mark_known_bug(94)
def test_cluster_with_a_shorter_retention_keeps_the_runs_of_another(cluster, other_cluster):
    directory = cluster.directory / "shared"
    cluster.start_coordinator("--retain-failed", "168h")
    [other_worker] = other_cluster.start(1, scratch_directory=directory)
    [holder] = cluster.start(1, scratch_directory=directory)
    prepare_job(cluster, create_random_job(cluster, 10_000))
    holder.terminate()
    paths = holder.list_run_files()
    for path in paths:
        os.utime(path, (time.time() - 96 * 3600,) * 2)
    check_restart_keeps_files(other_cluster, other_worker, paths)


@mark_known_bug(178)
def test_cluster_with_fewer_workers_and_no_logs_uses_the_runs_of_the_others(cluster):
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
    for path in directory.glob("logs/*"):
        path.unlink()
    start_host(1)
    status = cluster.run_job(job)
    check_output(job)
    with expect_bug():
        assert status["maps"]["reruns"] == 0
