"""A night is given up as `dataset status` advises, but its alert's metric stays 1.

By default the night is refused and expired. `--acknowledge` acknowledges it instead, and
`--failed-job` lets its job fail before the expiry. The control repairs the night.
"""
# variant: --acknowledge
# variant: --failed-job

import gzip
import shutil
import sys

from common import IS_CONTROL, upload_file
from harness import NIGHTS, Cluster, get_partition_states, make_records, run_check, run_program


def check_behaviour():
    cluster = Cluster()
    upload_file(f"in/{NIGHTS[0]}/a.dat", make_records("first"))
    cluster.run_nightly(NIGHTS[0])
    night, has_failed_job = NIGHTS[1], "--failed-job" in sys.argv
    path = f"in/{night}/a.dat.gz" if has_failed_job else f"in/{night}/a.dat"
    content = gzip.compress(make_records("second",
                                         5000)) if has_failed_job else make_records("second")
    upload_file(path, content[:-50])
    cluster.run_nightly(night, statuses=(1, 2))
    names = ("refused_outputs", "job_failed", "dataset_pending_files",
             "dataset_incomplete_partitions")
    cluster.fetch_current_status()
    metrics_before = cluster.sum_metrics(*names)
    if IS_CONTROL:
        upload_file(path, content)
        cluster.run_nightly(night)
    else:
        shutil.rmtree(f"in/{night}")
        if has_failed_job:
            run_program("dataset", "abort", "out", "--partition", night)
        if "--acknowledge" in sys.argv:
            run_program("dataset", "acknowledge", "out", "--file", f"in/{night}")
        else:
            run_program("dataset", "expire", "out", "--partition", night)
    upload_file(f"in/{NIGHTS[2]}/a.dat", make_records("third"))
    next_status = cluster.run_nightly(NIGHTS[2], statuses=None).returncode
    status = cluster.fetch_current_status()
    metrics = cluster.sum_metrics(*names)
    return metrics["refused_outputs"] + metrics["job_failed"] > 0, (
        f"before={metrics_before}, after={metrics}, refusal_count={len(status['refusals'])}, "
        f"next nightly status={next_status}, partitions={get_partition_states()}")


run_check(check_behaviour)
