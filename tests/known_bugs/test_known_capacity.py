"""Open bugs: jobs that fail or wait although their workers have the capacity, and lost runs."""

import os
import time

from support.checker import check_output
from support.compressors import compress_gzip
from support.known_bug import expect_bug, mark_known_bug
from support.process import wait_until
from support.records import create_job, make_random_records

KEY = "0:10"


def create_random_job(cluster, record_count, *options, seed=1, **fields):
    return create_job(cluster.storage, make_random_records(record_count, seed=seed), *options,
                      key=KEY, **fields)


def prepare_job(cluster, job):
    status = cluster.run_client("submit", *job.get_options(), "--prepare")
    assert status["state"] == "prepared"
    return status


def check_success_without_shortage(cluster, job):
    """Fails as soon as the job reports the shortage of scratch that would fail it 30 s later."""
    job_id = cluster.submit_job(job)

    def get_decisive_status():
        status = cluster.get_status(job_id)
        has_ended = status["state"] not in ("queued", "running")
        return status if has_ended or "scratch" in (status["blocked_reason"] or "") else None

    status = wait_until(get_decisive_status, "the job ends or lacks scratch")
    with expect_bug():
        assert status["state"] == "succeeded", status["error"] or status["blocked_reason"]
    check_output(job)


def drain_worker(cluster, worker):
    cluster.run_client("drain", cluster.get_worker_status(worker)["worker_id"])


@mark_known_bug(93)
def test_scratch_of_the_documented_size_suffices_on_uneven_disks(cluster):
    job = create_random_job(cluster, 2_000_000, file_count=1)
    # No run fits on either small disk.
    weights = (20, 20, 20, 2, 2)
    for weight in weights:
        cluster.start(1, "--scratch-limit", int(1.03 * job.records.size * weight / sum(weights)),
                      memory="256MiB")
    check_success_without_shortage(cluster, job)


@mark_known_bug(95)
def test_drain_has_the_runs_of_a_prepared_job_recomputed(cluster):
    [old_worker] = cluster.start(1)
    prepare_job(cluster, create_random_job(cluster, 100_000))
    run_count = len(old_worker.list_run_files())
    [new_worker] = cluster.start(1)
    drain_worker(cluster, old_worker)
    assert old_worker.wait_for_exit() == 0
    with expect_bug():
        assert len(new_worker.list_run_files()) == run_count > 0


@mark_known_bug(98)
def test_runs_of_an_omitted_stream_do_not_exhaust_scratch(cluster):
    job = create_random_job(cluster, 120_000, "--max-bad-files", 1, file_count=1)
    cluster.storage.write_file(
        "input/bad.dat.gz", compress_gzip(make_random_records(150_000, seed=2).tobytes())[:-30])
    cluster.start(1, "--scratch-limit", "20MB", memory="32MiB")
    check_success_without_shortage(cluster, job)


@mark_known_bug(117)
def test_prepared_job_counts_a_lost_worker(cluster):
    [worker] = cluster.start(1)
    job_id = prepare_job(cluster, create_random_job(cluster, 10_000))["job_id"]
    worker.destroy()
    wait_until(lambda: cluster.get_worker_status(worker)["state"] == "lost", "the worker is lost")
    status = cluster.get_status(job_id)
    with expect_bug():
        assert status["workers"]["lost"] == 1


@mark_known_bug(92)
def test_small_worker_replaces_a_large_one_whose_disk_fails_after_a_range(cluster):
    gate = cluster.create_gate()
    [large_worker] = cluster.start(1, memory="256MiB", faults=gate.make_rule("reduce.start", 2))
    job = create_random_job(cluster, 600_000, "--ranges", 8, file_count=1)
    job_id = cluster.submit_job(job)
    cluster.wait_for_status(job_id, lambda status: status["reduces"]["completed"] > 0)
    cluster.start(1, memory="16MiB")
    large_worker.kill()
    for path in large_worker.list_run_files():
        path.unlink()
    large_worker.start(faults="scratch.write=eio")
    status = cluster.wait_for_job(job_id, expected_status=None)
    assert large_worker.count_faults("scratch.write", "eio")
    with expect_bug():
        assert status["state"] == "succeeded", status["error"]
    check_output(job)


@mark_known_bug(94)
def test_runs_of_a_prepared_job_survive_a_forward_step_of_the_clock_of_their_worker(cluster):
    """Older modification times are what a worker sees of such a step."""
    [worker] = cluster.start(1)
    prepare_job(cluster, create_random_job(cluster, 10_000))
    worker.terminate()
    paths = worker.list_run_files()
    assert paths
    for path in paths:
        os.utime(path, (time.time() - 4 * 24 * 3600,) * 2)
    worker.start(faults="scratch.probe=sleep:0")
    cluster.wait_for_workers()
    count = worker.count_faults("scratch.probe")
    wait_until(lambda: worker.count_faults("scratch.probe") > count + 1, "two probes start")
    with expect_bug():
        assert worker.list_run_files() == paths
