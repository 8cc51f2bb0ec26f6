"""Open bugs: runs that outlive their job, and scratch space that a job cannot use."""

import contextlib

from support.checker import check_output
from support.compressors import compress_gzip
from support.known_bug import expect_bug, mark_known_bug
from support.process import wait_until
from support.records import Job, make_random_records
from test_known_capacity import (KEY, check_success_without_shortage, create_random_job,
                                 drain_worker, prepare_job)


def wait_for_unused_scratch(cluster, worker):
    """A worker unlinks a run before it subtracts the run from scratch_used_bytes."""
    wait_until(lambda: cluster.get_worker_status(worker)["scratch_used_bytes"] == 0,
               "scratch_used_bytes=0")


def prepare_on_second_subdirectory(cluster, job):
    """Returns two workers with one --scratch. The first is stopped, the second holds every run."""
    directory = cluster.directory / "shared"
    first, second = (cluster.start(1, scratch_directory=directory)[0] for _ in range(2))
    drain_worker(cluster, first)
    assert first.wait_for_exit() == 0
    prepare_job(cluster, job)
    assert {path.parent.name for path in second.list_run_files()} == {"rangesort-worker-1"}
    return first, second


@mark_known_bug(136)
def test_restarted_worker_keeps_its_runs_after_the_drain_of_one_with_the_same_scratch(cluster):
    job = create_random_job(cluster, 10_000)
    _, worker = prepare_on_second_subdirectory(cluster, job)
    worker.terminate()
    worker.start()
    cluster.wait_for_workers()
    status = cluster.run_job(job)
    check_output(job)
    with expect_bug():
        assert status["maps"]["reruns"] == 0


@mark_known_bug(161)
def test_runs_of_a_failed_urgent_job_do_not_fail_the_job_that_it_suspended(cluster):
    cluster.start_coordinator()
    job = create_random_job(cluster, 200_000)
    cluster.submit_job(job)
    records = make_random_records(200_000, seed=2)
    cluster.storage.write_file("urgent/a.dat.gz", compress_gzip(records.tobytes()))
    urgent_id = cluster.submit_job(Job(cluster.storage, records, ("urgent",), "urgent-output", KEY,
                                       ("--priority", 1, "--expect-records", 1)))
    cluster.start(1, "--scratch-limit", "30MB", memory="32MiB")
    error = cluster.wait_for_job(urgent_id, expected_status=1)["error"]
    assert error["code"] == "record_count_mismatch"
    check_success_without_shortage(cluster, job)


@mark_known_bug(165)
def test_runs_of_a_lost_worker_are_deleted_from_shared_scratch_with_their_job(cluster):
    job = create_random_job(cluster, 10_000)
    survivor, lost_worker = prepare_on_second_subdirectory(cluster, job)
    survivor.start()
    cluster.wait_for_workers()
    lost_worker.kill()
    cluster.run_job(job)
    check_output(job)
    wait_for_unused_scratch(cluster, survivor)
    with contextlib.suppress(AssertionError):
        wait_until(lambda: not survivor.list_run_files(), "no run remains", timeout_seconds=3)
    with expect_bug():
        assert survivor.list_run_files() == []
