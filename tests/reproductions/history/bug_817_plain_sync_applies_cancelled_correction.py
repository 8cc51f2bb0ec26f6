"""A sync without --changed-files replace applies a correction whose job was cancelled.

--control starts that sync after the cancelled job's cleanup.
"""

import contextlib
import os
import subprocess

from common import TIMEOUT_SECONDS, require, wait_until
from harness import create_records, run_script, stop_process


SYNC = ("dataset", "sync", "--input", "input/{partition}", "--output", "sorted", "--key", "0:10")


def run_case(cluster, is_control):
    gate = cluster.get_path("gate")
    cluster.start_coordinator(RANGESORT_FAULTS=f"coordinator.cleanup=block:{gate}")
    worker = cluster.start_worker("worker")
    cluster.write_file("input/night/lyon.dat", create_records(1000, 1))
    require(cluster.run_command(*SYNC)[0] == 0, "the first sync failed")
    expected = cluster.read_output("sorted")

    stop_process(worker)
    cluster.write_file("input/night/lyon.dat", create_records(2000, 2))
    _, job_id = cluster.start_job("correction", *SYNC, "--changed-files", "replace")
    if not is_control:
        cluster.write_file("gate", b"")
    cancel = cluster.start_process("cancel", cluster.binary, "cancel", job_id)
    wait_until(lambda: cluster.get_job(job_id)["state"] == "cancelled", "the cancellation")
    if is_control:
        wait_until(lambda: cluster.get_job(job_id)["cleaned_up"], "the cleanup")
    command = cluster.start_process("sync", cluster.binary, *SYNC)
    if not is_control:
        with contextlib.suppress(subprocess.TimeoutExpired):
            command.wait(10)  # It may wait for the cleanup.
        os.unlink(gate)
    require(cancel.wait(TIMEOUT_SECONDS) == 0, "cancel failed")
    cluster.start_worker("worker-2")
    status = command.wait(TIMEOUT_SECONDS)
    actual = cluster.read_output("sorted")
    return actual != expected, f"sync_status={status} record_count={len(actual) // 100} of 1000"


run_script(run_case)
