"""Open bugs: runs of stopped workers on a shared --scratch."""

from support.known_bug import expect_bug, mark_known_bug
from support.namespace import Namespace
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
