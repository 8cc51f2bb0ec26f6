"""Open bugs in which maps rerun although their runs were intact."""

import pytest

from support.checker import check_output
from support.known_bug import expect_bug, mark_known_bug
from support.namespace import Namespace
from support.process import wait_until
from test_known_capacity import create_random_job, drain_worker, prepare_job


@pytest.fixture
def namespace(cluster):
    return cluster.enter_context(Namespace("mount"))


@pytest.fixture
def bind_paths(cluster, namespace):
    """A directory that stands for a disk, and the mount point at which it is mounted."""
    paths = cluster.directory / "disk", cluster.directory / "mount"
    for path in paths:
        path.mkdir()
    namespace.run_command("mount", "--bind", *paths)
    return paths


def restart_worker(cluster, worker):
    start_count = worker.read_log().count("coordinator_connected")
    worker.start()
    wait_until(lambda: worker.read_log().count("coordinator_connected") > start_count,
               "the worker connects")
    cluster.wait_for_workers()


def check_no_reruns(cluster, job):
    status = cluster.run_job(job)
    check_output(job, is_cleaned_up=False)
    with expect_bug():
        assert status["maps"]["reruns"] == 0


@mark_known_bug(166)
def test_restart_keeps_the_runs_that_were_stored_after_a_late_mount(cluster, namespace, bind_paths):
    [worker] = cluster.start(1, scratch_directory=bind_paths[1], prefix=namespace.prefix)
    job = create_random_job(cluster, 10_000)
    prepare_job(cluster, job)
    worker.terminate()
    namespace.run_command("umount", bind_paths[1])
    restart_worker(cluster, worker)
    namespace.run_command("mount", "--bind", *bind_paths)
    second_job = job.replace(output="second")
    prepare_job(cluster, second_job)
    worker.terminate()
    restart_worker(cluster, worker)
    check_no_reruns(cluster, second_job)


@mark_known_bug(181)
def test_absent_mount_during_an_inventory_starts_no_map(cluster, namespace, bind_paths):
    [worker] = cluster.start(1, scratch_directory=bind_paths[1], prefix=namespace.prefix,
                             faults="map.start=sleep:0")
    job = create_random_job(cluster, 10_000)
    prepare_job(cluster, job)
    map_count = worker.count_faults("map.start")
    namespace.run_command("umount", "--lazy", bind_paths[1])
    job_id = cluster.submit_job(job)
    cluster.wait_for_status(job_id, lambda status: status["blocked_reason"]
                            or worker.count_faults("map.start") > map_count)
    namespace.run_command("mount", "--bind", *bind_paths)
    cluster.wait_for_job(job_id)
    check_output(job)
    with expect_bug():
        assert worker.count_faults("map.start") == map_count


@mark_known_bug(95)
def test_drain_waits_for_a_restart_of_the_only_other_worker(cluster):
    [old_worker] = cluster.start(1)
    job = create_random_job(cluster, 10_000)
    prepare_job(cluster, job)
    [new_worker] = cluster.start(1, faults=cluster.create_gate().make_rule("map.start", 1))
    drain_worker(cluster, old_worker)
    new_worker.wait_for_fault("map.start", "block")
    new_worker.kill()
    restart_worker(cluster, new_worker)
    assert old_worker.wait_for_exit() == 0
    check_no_reruns(cluster, job)


@mark_known_bug(188)
def test_drain_keeps_the_runs_of_another_host_name_after_a_remount(cluster, namespace):
    path = cluster.directory / "shared"
    path.mkdir()

    def start_worker(host_name):
        prefix = (*namespace.prefix, "unshare", "--uts", "sh", "-c",
                  f'hostname {host_name} && exec "$0" "$@"')
        return cluster.start(1, scratch_directory=path, prefix=prefix)[0]

    start_worker("first")
    prepare_job(cluster, create_random_job(cluster, 10_000))
    # A copy has no locks, like a network file system after a remount.
    path.rename(cluster.directory / "old")
    namespace.run_command("cp", "-a", cluster.directory / "old", path)
    run_paths = list(path.glob("*/*.run"))
    assert run_paths
    worker = start_worker("second")
    drain_worker(cluster, worker)
    assert worker.wait_for_exit() == 0
    with expect_bug():
        assert all(run_path.exists() for run_path in run_paths)
