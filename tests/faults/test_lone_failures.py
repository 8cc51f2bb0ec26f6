"""Faults of one worker that the other workers cannot outvote or absorb."""

import time

import pytest

from support.checker import check_output
from support.gated_job import GatedJob
from support.process import wait_until
from support.records import create_job, make_records

# Each waits for a timeout of the real clock. task_set_test.cc has the same cases on a modelled one.
pytestmark = pytest.mark.large

# Longer than six failures of a map take, and shorter than a departed worker is awaited.
RESTART_SECONDS = 10


def test_only_task_of_a_stage_gets_a_backup_on_an_idle_worker(cluster):
    gate = cluster.create_gate()
    [blocked_worker] = cluster.start(1, faults=gate.make_rule("map.start"))
    job = create_job(cluster.storage, make_records(1000))
    job_id = cluster.submit_job(job)
    blocked_worker.wait_for_fault("map.start")
    cluster.start(2)
    assert cluster.wait_for_job(job_id)["maps"]["total"] == 1
    check_output(job)


def test_job_waits_for_the_only_worker_with_a_working_disk(cluster):
    gated = GatedJob(cluster, "map.start", 1)
    [healthy_worker] = gated.add_workers(1)
    gated.run_to_gate()
    [faulty_worker] = cluster.start(1, faults="scratch.write=eio")
    healthy_worker.kill()
    faulty_worker.wait_for_fault("scratch.write")
    time.sleep(RESTART_SECONDS)
    healthy_worker.start()
    gated.run_to_success()


def test_drain_without_free_scratch_tries_each_run_once(cluster):
    gated = GatedJob(cluster, "reduce.start", 1)
    [holder] = gated.add_workers(1)
    gated.run_to_gate()
    run_count = gated.count_runs([holder])
    full_workers = gated.add_workers(2, faults="scratch.write=enospc")
    cluster.run_client("drain", cluster.get_worker_status(holder)["worker_id"])
    wait_until(lambda: cluster.count_faults("scratch.write"), "a run is moved")
    time.sleep(RESTART_SECONDS)
    status = gated.run_to_success()
    assert sum(worker.count_faults("map.start") for worker in full_workers) <= run_count
    assert status["reexecuted_bytes"] > 0
