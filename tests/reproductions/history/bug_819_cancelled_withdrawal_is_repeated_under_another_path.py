"""A waiting withdrawal submits its cancelled job again if a compaction has freed a lower path.

--abort ends both with one `dataset abort`. --control leaves out the compaction.
"""
# variant: --abort

import sys

from common import TIMEOUT_SECONDS, require
from harness import create_records, run_script, stop_process


SYNC = ("dataset", "sync", "--input", "input/{partition}", "--output", "sorted", "--key", "0:10")


def run_case(cluster, is_control):
    cluster.start_coordinator()
    worker = cluster.start_worker("worker")
    for index in range(2):
        cluster.write_file(f"input/night/{index}.dat", create_records(1000, index))
        require(cluster.run_command(*SYNC)[0] == 0, "a sync failed")
    stop_process(worker)  # The jobs stay unfinished, as they would behind a large one.
    cluster.start_job("large", "submit", "--input", "input", "--output", "large", "--key", "0:10")
    job_ids = []
    if not is_control:
        job_ids.append(cluster.start_job("compact", "dataset", "compact", "sorted")[1])
    command, job_id = cluster.start_job("withdraw", "dataset", "withdraw", "sorted", "--file",
                                        "input/night/0.dat")
    if "--abort" in sys.argv:
        require(cluster.run_command("dataset", "abort", "sorted")[0] == 0, "abort failed")
    else:
        for job_id in [*job_ids, job_id]:
            require(cluster.run_command("cancel", job_id)[0] == 0, "cancel failed")
    cluster.start_worker("worker-2")
    status = command.wait(TIMEOUT_SECONDS)
    record_count = len(cluster.read_output("sorted")) // 100
    return record_count != 2000, f"withdraw_status={status} record_count={record_count} of 2000"


run_script(run_case)
