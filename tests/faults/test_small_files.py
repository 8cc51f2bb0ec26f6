"""Many small input files beside bulk data, which a split bounded only in bytes would gather."""

import collections

import pytest

from support.checker import check_output
from support.http_api import HttpApi
from support.process import wait_until
from support.records import Job, make_random_records, make_records, write_records

MIB = 2**20


def create_mixed_job(storage, bulk_record_count, small_file_count):
    """Returns a job whose input is four large files, then files of one record each."""
    records = make_records(bulk_record_count + small_file_count)
    write_records(storage, "input/bulk", records[:bulk_record_count])
    write_records(storage, "input/small", records[bulk_record_count:], small_file_count)
    return Job(storage, records)


def create_sketched_job(storage, file_count):
    """Returns a job of files whose digests take about 550 bytes each."""
    records = make_random_records(300 * file_count, 8)
    write_records(storage, "input", records, file_count)
    return Job(storage, records, key="0:8")


def test_memory_limit_holds_when_the_holder_of_many_files_reconnects(cluster):
    job = create_sketched_job(cluster.storage, 30_000)
    [worker] = cluster.start(1, memory="32MiB")
    prepared = cluster.run_job(job.replace(options=("--prepare",)))
    peak_bytes = worker.get_peak_rss_bytes()
    cluster.coordinators[0].restart()
    cluster.run_job(job.replace(options=("--prepare",)))
    assert worker.read_log().count("coordinator_connected") == 2
    assert worker.get_peak_rss_bytes() <= min(peak_bytes + 8 * MIB, (32 + 32) * MIB)
    assert cluster.run_job(job)["maps"]["attempts"] == prepared["maps"]["attempts"]
    check_output(job)


def test_results_beyond_one_message_are_adopted_after_a_takeover(cluster):
    job = create_sketched_job(cluster.storage, 4096)
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator()
    worker = cluster.start_worker(threads=8, memory="512MiB", faults=gate.make_rule("map.done"))
    job_id = cluster.submit_job(job)
    map_count = cluster.wait_for_status(job_id, lambda status: status["phase"] == "map")[
        "maps"]["total"]
    assert map_count >= 8
    wait_until(lambda: worker.count_faults("map.done") == map_count, "all runs are stored")
    coordinator.kill()
    worker.restart(faults="map.done=sleep:1")
    coordinator.start()
    cluster.wait_for_job(job_id)
    assert worker.count_faults("map.done") == map_count
    check_output(job)


@pytest.mark.large
def test_map_that_reads_for_over_30_seconds_is_not_aborted(cluster):
    small_file_count = 8000
    job = create_mixed_job(cluster.storage, 1_500_000, small_file_count)
    api = HttpApi(cluster)
    cluster.start(4, memory="256MiB", faults="input.read=sleep:65")
    job_id = cluster.submit_job(job)

    def check_attempts_and_get_state():
        state = cluster.get_status(job_id)["state"]
        attempts = api.get_json(f"/api/jobs/{job_id}/details")["timeline"]
        counts = collections.Counter((attempt["kind"], attempt["index"]) for attempt in attempts)
        # A task of a healthy worker gets at most one backup. Waiting for a fourth attempt before
        # failing distinguishes a livelock, which aborts attempts, from a second backup.
        assert max(counts.values(), default=0) <= (2 if state == "succeeded" else 3), counts
        return state

    wait_until(lambda: check_attempts_and_get_state() not in ("queued", "running"), "the job ends")
    status = cluster.wait_for_job(job_id)
    assert cluster.count_faults("input.read", "sleep") >= small_file_count
    assert status["maps"]["reruns"] == 0
    check_output(job)


@pytest.mark.large
def test_memory_bounds_hold_with_500000_small_files(cluster):
    job = create_mixed_job(cluster.storage, 4_000_000, 500_000)
    workers = cluster.start(2, memory="256MiB")
    status = cluster.run_job(job)
    peak_rss_bytes = {"worker": max(worker.get_peak_rss_bytes() for worker in workers),
                      "coordinator": cluster.coordinators[0].get_peak_rss_bytes()}
    assert peak_rss_bytes["worker"] <= (256 + 32) * MIB, peak_rss_bytes
    assert peak_rss_bytes["coordinator"] <= 512 * MIB, peak_rss_bytes
    assert status["maps"]["reruns"] == 0
    check_output(job)
