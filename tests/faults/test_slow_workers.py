"""Workers that are paused, stuck or overloaded, and their stale attempts."""

import os
import time

import pytest

from support.checker import check_output, get_output_versions, list_leftovers
from support.gated_job import GatedJob
from support.process import Process, wait_until
from support.records import create_job, make_records
from support.storage import parametrize_points

HEARTBEAT_TIMEOUT_SECONDS = 20


@parametrize_points(["output.write", "reduce.done"], ["output.rename"])
def test_stale_reduce_resumes_after_its_replacement_is_accepted(cluster, point):
    publish_gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=publish_gate.make_rule("publish.start"))
    gated = GatedJob(cluster)
    [zombie] = gated.add_workers(1, faults=f"{point}=stop@1")
    gated.add_workers(2)
    gated.gate.open()
    gated.submit()
    coordinator.wait_for_fault("publish.start")
    assert zombie.is_paused()
    zombie.resume()
    cluster.wait_for_workers()
    wait_until(lambda: cluster.get_worker_status(zombie)["running_task_count"] == 0,
               "the stale attempts end")
    if point == "reduce.done":
        gated.wait_for_status(lambda status: status["rejected_stale_commits"] > 0)
    publish_gate.open()
    gated.run_to_success()


@parametrize_points(["scratch.write", "output.create", "output.write", "reduce.done"],
                    ["output.rename"])
def test_stale_attempt_resumes_after_success(cluster, point):
    gated = GatedJob(cluster)
    [zombie] = gated.add_workers(1, faults=f"{point}=stop@1")
    gated.add_workers(2)
    gated.run_to_success()
    versions = get_output_versions(gated.job)
    assert zombie.is_paused()
    zombie.resume()
    cluster.wait_for_workers()
    wait_until(lambda: cluster.get_worker_status(zombie)["running_task_count"] == 0,
               "the stale attempts end")
    gated.wait_for_empty_scratch()
    wait_until(lambda: not list_leftovers(gated.job), "the stale files are deleted")
    assert get_output_versions(gated.job) == versions
    check_output(gated.job)


@pytest.mark.parametrize("point", ["input.read", "scratch.write", "query.start", "output.write"])
def test_stuck_task_gets_a_backup_attempt(cluster, point):
    gated = GatedJob(cluster)
    [straggler] = gated.add_workers(1, faults=cluster.create_gate().make_rule(point))
    gated.add_workers(2)
    status = gated.run_to_success()
    assert straggler.count_faults(point) > 0
    assert status["workers"] == {"alive": 3, "lost": 0}


def create_job_of_many_runs(cluster):
    """Each of four workers then holds more runs than the budget for optional work covers."""
    return GatedJob(cluster, job=create_job(cluster.storage, make_records(960_000), "--ranges", 96))


def test_runs_of_a_slow_holder_move_once_each(cluster):
    gated = create_job_of_many_runs(cluster)
    [slow_holder] = gated.add_workers(1, faults="fetch.serve=sleep:1000")
    gated.add_workers(3)
    status = gated.run_to_success()
    assert slow_holder.count_faults("fetch.serve", "sleep")
    assert 2 < status["maps"]["reruns"] <= slow_holder.count_faults("map.start", "sleep:0")


def test_worker_that_runs_only_briefly_loses_its_work(cluster):
    gated = create_job_of_many_runs(cluster)
    workers = gated.add_workers(4)
    gated.run_to_gate()
    starved_worker = max(workers, key=lambda worker: len(worker.list_run_files()))
    run_count = gated.count_runs([starved_worker])
    for _ in range(2):
        starved_worker.resume()
        time.sleep(0.05)
        starved_worker.pause()
        time.sleep(4.5)
    assert cluster.get_status(gated.job_id)["maps"]["reruns"] == run_count > 2
    gated.run_to_success()


def test_failed_query_is_repeated_without_recomputing_runs(cluster):
    gated = GatedJob(cluster)
    [holder] = gated.add_workers(1, faults="query.start=eio@1")
    gated.add_workers(2)
    status = gated.run_to_success()
    assert holder.count_faults("query.start") == 1
    assert status["maps"]["reruns"] == 0


def test_runs_of_a_holder_whose_queries_keep_failing_are_recomputed(cluster):
    gated = GatedJob(cluster)
    [holder] = gated.add_workers(1, faults="query.start=eio")
    gated.add_workers(2)
    status = gated.run_to_success()
    assert holder.count_faults("query.start") >= 3
    assert status["maps"]["reruns"] > 0


def test_heartbeats_continue_during_a_long_write_on_a_saturated_core(cluster):
    prefix = ("taskset", "--cpu-list", str(max(os.sched_getaffinity(0))))
    gated = GatedJob(cluster, "scratch.write", 1)
    gated.add_workers(3, prefix=prefix)
    for _ in range(3):
        busy_loop = Process([*prefix, "sh", "-c", "while :; do :; done"],
                            cluster.directory / "logs/busy_loop.log", cluster.environment)
        cluster.callback(busy_loop.start().kill)
    gated.run_to_gate()
    time.sleep(HEARTBEAT_TIMEOUT_SECONDS + 2)
    assert cluster.get_status(gated.job_id)["maps"]["completed"] == 0
    assert gated.run_to_success()["workers"] == {"alive": 3, "lost": 0}
