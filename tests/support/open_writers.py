"""Input files that their writer changes while a job runs."""

import mmap
import os
import time

from support.records import Job, make_records

RECORD_COUNT = 240_000


def rewrite_between_maps(cluster, path, rewrite, prefix=(), age_seconds=0):
    """Creates `path`, the file input/a.dat or its link's target, and replaces its records after the
    first map by `rewrite(mapping, content)`. Returns the succeeded job, with the new records."""
    old_records, new_records = (make_records(RECORD_COUNT, seed=seed) for seed in (1, 3))
    job = Job(cluster.storage, new_records, ("input",))
    gate = cluster.create_gate()
    cluster.start_coordinator(prefix=prefix)
    worker = cluster.start_worker(memory="16MiB", prefix=prefix,
                                  faults=gate.make_rule("map.start", 2))
    with open(path, "w+b") as file:
        file.truncate(old_records.nbytes)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = old_records.tobytes()
            if age_seconds:
                os.utime(path, (time.time() - age_seconds,) * 2)
            job_id = cluster.submit_job(job)
            cluster.wait_for_status(job_id, lambda status: status["maps"]["completed"] == 1 and
                                    worker.count_faults("map.start", "block") > 0)
            rewrite(mapping, new_records.tobytes())
    gate.open()
    cluster.wait_for_job(job_id)
    return job


def store_through_mapping(mapping, content):
    mapping[:] = content
