"""An open bug: a job fails although its workers have the capacity."""

from support.checker import check_output
from support.compressors import compress_zstd
from support.known_bug import expect_bug, mark_known_bug
from support.process import wait_until
from support.records import Job, make_random_records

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
