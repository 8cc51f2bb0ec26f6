"""An open bug: a worker's memory with very many ranges."""

import os

import numpy as np
import pytest

from support.known_bug import expect_bug, mark_known_bug
from support.records import create_job, make_random_records

MIB = 2**20


@mark_known_bug(72)
@pytest.mark.large
def test_memory_limit_holds_with_many_ranges_of_presorted_input(cluster):
    gate = cluster.create_gate()
    workers = cluster.start(2, faults=gate.make_rule("reduce.start", 20))
    records = make_random_records(1_200_000, 256)
    records[:, 0] = ord("a")
    records[:, 1:5] = np.arange(len(records), dtype=">u4").view(np.uint8).reshape(-1, 4)
    job = create_job(cluster.storage, records, "--ranges", 100_000, key="0:256", file_count=1)
    cluster.run_job(job.replace(options=(*job.options, "--prepare")))
    for path in (path for worker in workers for path in worker.list_run_files()):
        with open(path, "rb") as file:
            os.fdatasync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    job_id = cluster.submit_job(job)
    cluster.wait_for_status(job_id, lambda _: cluster.count_faults("reduce.start", "block"))
    peak_bytes = max(worker.get_peak_rss_bytes() for worker in workers)
    with expect_bug():
        assert peak_bytes <= (16 + 32) * MIB
