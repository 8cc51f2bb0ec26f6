"""Open bugs: a job fails or stalls although its workers have the capacity."""

import re

from support.checker import check_output
from support.compressors import compress_zstd
from support.known_bug import expect_bug, mark_known_bug
from support.process import wait_until
from support.records import Job, create_job, make_random_records

KEY = "0:10"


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


@mark_known_bug(712)
def test_scratch_of_the_documented_size_suffices_for_a_stream(cluster):
    records = make_random_records(500_000)
    cluster.storage.write_file("input/a.dat.zst", compress_zstd(records.tobytes()))
    # No run fits on either small disk.
    weights = (20, 20, 20, 2, 2)
    for weight in weights:
        cluster.start(1, "--scratch-limit", int(1.03 * records.size * weight / sum(weights)),
                      memory="256MiB")
    check_success_without_shortage(cluster, Job(cluster.storage, records, key=KEY))


@mark_known_bug(696)
def test_rounds_of_rebalancing_do_not_grow_with_the_range_count(cluster, storage):
    """Each round queries every run, so its cost grows with the input."""
    job = create_job(storage, make_random_records(600_000), key=KEY)
    gate = cluster.create_gate()
    round_counts = []
    for range_count in (100, 100_000):
        [worker] = cluster.start(1, memory="16MiB", faults=gate.make_rule("reduce.start"))
        job_id = cluster.submit_job(
            job.replace(output=f"output-{range_count}", options=("--ranges", range_count)))
        [event] = cluster.wait_for_events(job_id, "rebalanced")
        round_counts.append(int(re.search(r"query_rounds=(\d+)", event["message"])[1]))
        worker.kill()
        cluster.run_client("cancel", job_id)
    with expect_bug():
        assert round_counts[1] <= 2 * round_counts[0] + 2, round_counts
