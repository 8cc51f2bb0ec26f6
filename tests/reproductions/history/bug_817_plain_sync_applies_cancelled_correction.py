"""A sync without --changed-files replace applies a correction whose job was cancelled.

--control starts that sync after the cancelled job's cleanup.
"""
# mark: large

import signal

from common import TIMEOUT_SECONDS, require, wait_until
from harness import create_records, run_script


SYNC = ("dataset", "sync", "--input", "input/{partition}", "--output", "sorted", "--key", "0:10")


def find_reducing_job(cluster):
    return next((job for job in cluster.run_command("status")[1]["jobs"]
                 if job["state"] == "running" and job["reduces"]["attempts"] > 0), None)


def run_case(cluster, is_control):
    cluster.start_coordinator()
    worker = cluster.start_worker("worker")
    cluster.write_file("input/night/lyon.dat", create_records(1000, 1))
    require(cluster.run_command(*SYNC)[0] == 0, "the first sync failed")
    expected = cluster.read_output("sorted")

    cluster.write_file("input/night/lyon.dat", create_records(200_000, 2))
    cluster.start_process("correction", cluster.binary, *SYNC, "--changed-files", "replace",
                          "--ranges", "1000")
    job_id = wait_until(lambda: find_reducing_job(cluster), "the reduce phase",
                        interval_seconds=0)["job_id"]
    worker.send_signal(signal.SIGSTOP)
    cancel = cluster.start_process("cancel", cluster.binary, "cancel", job_id)
    wait_until(lambda: cluster.get_job(job_id)["state"] == "cancelled", "the cancellation")
    if is_control:
        wait_until(lambda: cluster.get_job(job_id)["cleaned_up"], "the cleanup")
    command = cluster.start_process("sync", cluster.binary, *SYNC, "--ranges", "1000")
    require(cancel.wait(TIMEOUT_SECONDS) == 0, "cancel failed")
    wait_until(lambda: cluster.get_job(job_id)["cleaned_up"], "the cleanup")
    worker.send_signal(signal.SIGCONT)
    status = command.wait(TIMEOUT_SECONDS)
    actual = cluster.read_output("sorted")
    return actual != expected, f"sync_status={status} record_count={len(actual) // 100} of 1000"


run_script(run_case)
