"""The coordinator's memory and log grow by a small constant for each range and run."""

import pytest

from support.checker import check_output
from support.process import wait_until
from support.records import create_job, make_records

RECORD_COUNT = 600_000
# At these rates, the 34,000 ranges and runs of 40 TB take 270 MB of memory and 34 MB of log.
MAX_RSS_BYTES_PER_TASK = 8000
MAX_LOG_BYTES_PER_TASK = 1000
MAX_BASE_LOG_BYTES = 10_000
# The first job's threads and buffers, and the pages of the binary that it uses.
MAX_BASE_RSS_BYTES = 6 * 2**20


@pytest.mark.parametrize("range_count", [1, 3000])
def test_memory_and_log_are_bounded_for_each_range_and_run(cluster, storage, range_count):
    gate = cluster.create_gate()
    coordinator = cluster.start_coordinator(faults=gate.make_rule("publish.start"))
    cluster.start(2)
    idle_rss_bytes = coordinator.get_peak_rss_bytes()
    job = create_job(storage, make_records(RECORD_COUNT), "--ranges", range_count)
    job_id = cluster.submit_job(job)
    # The log then holds every run and range. A finished job keeps neither.
    wait_until(lambda: coordinator.count_faults("publish.start") > 0, "the publication starts")
    coordinator.pause()
    log_bytes = sum(len(storage.read_file(path)) for path in storage.list_files("state"))
    coordinator.resume()
    gate.open()
    cluster.wait_for_job(job_id)
    check_output(job)

    status = cluster.get_status(job_id)
    task_count = status["maps"]["total"] + status["reduces"]["total"]
    assert task_count > range_count + 10
    assert log_bytes <= MAX_BASE_LOG_BYTES + MAX_LOG_BYTES_PER_TASK * task_count
    assert (coordinator.get_peak_rss_bytes() - idle_rss_bytes
            <= MAX_BASE_RSS_BYTES + MAX_RSS_BYTES_PER_TASK * task_count)
