"""A gzip file is one map, so the largest ones get more of a host than the others."""

import os
from pathlib import Path

import numpy as np

from support.checker import check_output
from support.compressors import compress_gzip, make_compressible_records
from support.process import wait_until
from support.records import Job


def list_nice_increments(worker):
    """Returns those of the worker's threads that have one."""
    base_value = os.getpriority(os.PRIO_PROCESS, worker.pid)
    values = [int(path.read_text().rsplit(")", 1)[1].split()[16])
              for path in Path(f"/proc/{worker.pid}/task").glob("*/stat")]
    return [value - base_value for value in values if value != base_value]


def test_longest_stream_keeps_a_second_slot_and_the_highest_priority(cluster):
    records = make_compressible_records(700_000)
    for index, part in enumerate(np.split(records, range(400_000, 700_000, 60_000))):
        cluster.storage.write_file(f"input/{index}.gz", compress_gzip(part.tobytes()))
    gate = cluster.create_gate()
    workers = cluster.start(2, memory="32MiB", faults=gate.make_rule("map.start"))
    job = Job(cluster.storage, records)
    job_id = cluster.submit_job(job)
    # The phase is shown before its first attempts.
    wait_until(lambda: cluster.count_faults("map.start") >= 3, "three maps start")
    maps = cluster.get_status(job_id)["maps"]
    assert maps["attempts"] == 3 < maps["total"]
    workers.sort(key=lambda worker: worker.count_faults("map.start"))
    assert [list_nice_increments(worker) for worker in workers] == [[], [6, 6]]
    gate.open()
    cluster.wait_for_job(job_id)
    check_output(job)
