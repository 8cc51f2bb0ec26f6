"""An open bug: a new worker takes the runs of another cluster's stopped worker."""

from support.known_bug import expect_bug, mark_known_bug
from test_known_capacity import create_random_job, prepare_job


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
