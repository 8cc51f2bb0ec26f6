"""Open bugs: scratch that times out on all workers, or that two clusters share."""

from support.gated_job import GatedJob
from support.known_bug import expect_bug, mark_known_bug
from support.records import create_job, make_records


@mark_known_bug(181)
def test_job_waits_while_writes_to_its_only_scratch_time_out(cluster):
    gated = GatedJob(cluster)
    rules = ",".join(f"scratch.write=etimedout@{count}" for count in range(1, 7))
    [worker] = gated.add_workers(1, faults=rules)
    gated.submit()
    gated.gate.open()
    status = cluster.wait_for_job(gated.job_id, expected_status=None)
    assert worker.count_faults("scratch.write", "etimedout") >= 3
    with expect_bug():
        assert status["state"] == "succeeded", status["error"]


@mark_known_bug(136)
def test_worker_of_an_idle_cluster_leaves_the_runs_of_another(cluster):
    directory = cluster.directory / "shared"
    idle_worker = cluster.start_process("worker", "--coordinator", cluster.reserve_address(),
                                        "--scratch", directory)
    idle_worker.wait_for_log("worker_started")
    [worker] = cluster.start(1, scratch_directory=directory)
    job = create_job(cluster.storage, make_records(10_000))
    cluster.run_job(job.replace(options=("--prepare",)))
    for process in (idle_worker, worker):
        process.terminate()
    idle_worker.start().wait_for_log("(?s)worker_started.*worker_started")
    worker.start()
    cluster.wait_for_workers()
    status = cluster.run_job(job)
    with expect_bug():
        assert status["maps"]["reruns"] == 0
