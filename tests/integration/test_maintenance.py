"""Draining and upgrading, as in docs/installation.md."""

import shutil

from support.gated_job import GatedJob
from support.process import wait_until


def drain_worker(cluster, worker):
    cluster.run_client("drain", cluster.get_worker_status(worker)["worker_id"])


def wait_until_drained(cluster, worker):
    wait_until(lambda: cluster.get_worker_status(worker)["state"] == "drained",
               "the worker is listed as drained")


def list_record_files(worker):
    return [path for path in worker.list_scratch_files() if path.name != "worker_id"]


def test_drained_worker_deletes_the_runs_of_a_failed_job_and_of_a_predecessor(cluster):
    gated_job = GatedJob(cluster)
    [worker] = gated_job.add_workers(1, faults="output.create=enospc@3+")
    gated_job.run_to_failure()
    [own_directory] = worker.scratch_directory.iterdir()
    assert worker.list_run_files()
    shutil.copytree(own_directory, worker.scratch_directory / "rangesort-worker-7")
    unrelated_path = own_directory / "notes.txt"
    unrelated_path.write_text("not written by rangesort")

    drain_worker(cluster, worker)
    wait_until_drained(cluster, worker)

    assert list_record_files(worker) == [unrelated_path]
    assert worker.wait_for_exit() == 0
    gated_job.add_workers(1)
    gated_job.resume_to_success()


def test_worker_drained_during_a_job_leaves_no_records(cluster):
    gated_job = GatedJob(cluster)
    workers = gated_job.add_workers(3)
    gated_job.run_to_gate()
    assert workers[0].list_run_files()

    drain_worker(cluster, workers[0])
    gated_job.gate.open()
    wait_until_drained(cluster, workers[0])

    assert list_record_files(workers[0]) == []
    assert gated_job.run_to_success()["workers"]["lost"] == 0
