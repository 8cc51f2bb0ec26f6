"""Open bugs: jobs that fail or wait although their workers have the capacity, and lost runs."""

from support.checker import check_output
from support.compressors import compress_zstd
from support.known_bug import expect_bug, mark_known_bug
from support.process import wait_until
from support.records import Job, create_job, make_random_records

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
def test_scratch_of_the_documented_size_suffices_for_a_stream(cluster):
    records = make_random_records(500_000)
    cluster.storage.write_file("input/a.dat.zst", compress_zstd(records.tobytes()))
    # No run fits on either small disk.
    weights = (20, 20, 20, 2, 2)
    for weight in weights:
        cluster.start(1, "--scratch-limit", int(1.03 * records.size * weight / sum(weights)),
                      memory="256MiB")
    check_success_without_shortage(cluster, Job(cluster.storage, records, key=KEY))


@mark_known_bug(95)
def test_drain_of_the_last_worker_keeps_the_runs_of_a_prepared_job_for_its_successor(cluster):
    [old_worker] = cluster.start(1)
    prepare_job(cluster, create_random_job(cluster, 10_000))
    run_count = len(old_worker.list_run_files())
    drain_worker(cluster, old_worker)
    wait_until(lambda: (status := cluster.get_worker_status(old_worker))["state"] == "drained"
               or status["problem"], "the drain ends or says why it waits")
    [new_worker] = cluster.start(1)
    assert old_worker.wait_for_exit() == 0
    with expect_bug():
        assert len(new_worker.list_run_files()) == run_count > 0
