"""Open bugs: runs of stopped workers on a shared --scratch, and runs that expire early."""

import os

import pytest

from support.known_bug import check_disabled_unit_test, expect_bug, mark_known_bug
from support.namespace import Namespace
from support.process import wait_until
from test_known_capacity import check_success_without_shortage, create_random_job, prepare_job


@mark_known_bug(136)
def test_new_worker_leaves_the_runs_of_another_cluster(cluster):
    [worker] = cluster.start(1)
    job = create_random_job(cluster, 10_000)
    prepare_job(cluster, job)
    worker.terminate()
    cluster.start_process("worker", "--coordinator", cluster.reserve_address(), "--scratch",
                          worker.scratch_directory).wait_for_log("worker_started")
    worker.start()
    cluster.wait_for_workers()
    status = cluster.run_job(job)
    with expect_bug():
        assert status["maps"]["reruns"] == 0


@mark_known_bug(165)
def test_runs_of_a_lost_worker_and_an_unknown_job_make_room_on_shared_scratch(cluster):
    namespace = cluster.enter_context(Namespace("mount"))
    disk = cluster.directory / "disk"
    namespace.mount_tmpfs(disk, 30_000_000)
    options = {"scratch_directory": disk, "prefix": namespace.prefix}
    cluster.start(1, **options)
    [lost_worker] = cluster.start(1, **options)
    lost_worker.kill()
    name = "-".join(["f" * 16] * 3) + ".run"
    namespace.resolve_path(disk / "rangesort-worker-1" / name).write_bytes(bytes(20_000_000))
    cluster.workers[0].terminate()
    namespace.resolve_path(disk / "rangesort-worker-0" / name).touch()
    cluster.workers[0].start()
    check_success_without_shortage(cluster, create_random_job(cluster, 200_000))


@mark_known_bug(94)
def test_coordinator_whose_clock_is_days_ahead_keeps_a_failed_job():
    """The program is static, so no test can set the clock of a process."""
    check_disabled_unit_test("scheduler", "JobIsKeptAtAStartWithAClockThatIsDaysAhead")


@mark_known_bug(178)
@pytest.mark.parametrize("change", ["upgrade", "move"])
def test_cluster_with_fewer_workers_and_a_new_name_uses_an_explicit_scratch(cluster, change):
    cluster.start_coordinator()
    directory, scratch = cluster.directory / "host", cluster.directory / "scratch"

    def start_host(worker_count):
        host = cluster.start_process("cluster", "--directory", directory, "--scratch", scratch,
                                     "--workers", worker_count, "--memory", "16MiB",
                                     *cluster.get_coordinator_option())
        wait_until(lambda: sum(worker["state"] == "alive" for worker in cluster.list_workers())
                   == worker_count, "the workers join")
        return host

    host = start_host(2)
    job = create_random_job(cluster, 100_000)
    prepare_job(cluster, job)
    assert list(scratch.glob("worker-1/*/*.run"))
    host.terminate()
    wait_until(lambda: all(worker["state"] == "lost" for worker in cluster.list_workers()),
               "the workers leave")
    if change == "move":
        directory = directory.rename(cluster.directory / "moved-host")
    else:
        for path in scratch.glob("*/*/worker_id"):
            os.truncate(path, 16)  # Release 1.2 writes only the seed.
    start_host(1)
    status = cluster.run_job(job)
    with expect_bug():
        assert status["maps"]["reruns"] == 0
