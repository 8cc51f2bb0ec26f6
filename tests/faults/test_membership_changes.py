"""Workers that restart, differ from those that the plan saw, join late, or all stop at once."""

from support.gated_job import GatedJob
from support.process import wait_until
from support.records import create_job, make_random_records
from support.waste import MIN_BUDGET_TASK_COUNT, check_extra_attempts, check_within_budget

MIB = 2**20
# Ten times the longest wait of a job for more workers.
PLANNING_TIMEOUT_SECONDS = 30


def wait_until_all_start(gated, task_kind):
    gated.wait_for_status(lambda _: all(worker.count_faults(f"{task_kind}.start")
                                        for worker in gated.cluster.workers if worker.is_running()))


def check_no_worker_problem(cluster):
    assert [entry["problem"] for entry in cluster.list_workers()
            if entry["state"] == "alive" and entry["problem"]] == []


def test_job_is_planned_while_one_worker_keeps_restarting(cluster):
    gated = GatedJob(cluster)
    gated.gate.open()
    *stable_workers, restarting_worker = gated.add_workers(8)
    process_ids = set()

    def restart_and_get_status():
        restarting_worker.restart()
        cluster.wait_for_workers()
        process_ids.add(restarting_worker.pid)
        if gated.job_id is None:
            gated.submit()
        return cluster.get_status(gated.job_id)

    wait_until(lambda: restart_and_get_status()["phase"] != "plan", "the job is planned",
               PLANNING_TIMEOUT_SECONDS)
    wait_until(lambda: restart_and_get_status()["state"] != "running", "the job ends")
    status = gated.run_to_success(is_cleaned_up=False)
    assert len(process_ids) >= 2
    assert (sum(worker.count_faults("map.start") for worker in stable_workers)
            <= status["maps"]["total"] + MIN_BUDGET_TASK_COUNT)


def test_plan_runs_on_workers_that_return_with_more_memory_and_threads(cluster):
    gated = GatedJob(cluster, "reduce.start", 1)
    old_workers = gated.add_workers(2, memory="64MiB")
    gated.submit()
    wait_until_all_start(gated, "reduce")
    for worker in old_workers:
        worker.kill()
    for worker in old_workers:
        gated.add_workers(1, memory="128MiB", threads=8, scratch_directory=worker.scratch_directory)
    check_no_worker_problem(cluster)
    status = gated.run_to_success()
    # At worst, the worker that returns first reruns the maps of the other.
    check_extra_attempts(status["maps"], old_workers[1].count_faults("map.start"))


def test_workers_of_equal_memory_and_different_thread_counts_all_get_tasks(cluster):
    gated = GatedJob(cluster, "reduce.start", 1)
    for thread_count in (1, 8):
        gated.add_workers(2, memory="128MiB", threads=thread_count)
    gated.submit()
    gated.wait_for_status(lambda status: status["phase"] == "reduce")
    check_no_worker_problem(cluster)
    wait_until_all_start(gated, "reduce")
    check_within_budget(gated.run_to_success())


def test_workers_that_join_after_the_plan_all_get_tasks(cluster):
    # A plan has a map and a range for each 16 MiB, up to 64, however few workers it saw.
    min_task_count, record_size = 10, 512
    records = make_random_records(min_task_count * 16 * MIB // record_size, record_size)
    gated = GatedJob(cluster, "map.start", 1, create_job(cluster.storage, records, key="0:10"))
    gated.add_workers(1, memory="256MiB")
    gated.submit()
    wait_until_all_start(gated, "map")
    status = cluster.get_status(gated.job_id)
    assert min(status["maps"]["total"], status["reduces"]["total"]) >= min_task_count
    gated.add_workers(4, memory="256MiB")
    wait_until_all_start(gated, "map")
    check_within_budget(gated.run_to_success())


def test_status_names_missing_heartbeats_when_all_workers_are_paused(cluster):
    gated = GatedJob(cluster, "reduce.start", 1)
    workers = gated.add_workers(3)
    gated.submit()
    wait_until_all_start(gated, "reduce")
    gated.wait_for_status(lambda status: status["estimated_finish_time"])
    for worker in workers:
        worker.pause()
    status = gated.wait_for_status(lambda status: status["blocked_reason"])
    for worker in workers:
        worker.resume()
    assert "heartbeat" in status["blocked_reason"] and "memory" not in status["blocked_reason"]
    assert status["estimated_finish_time"] is None
    check_within_budget(gated.run_to_success())
