"""A withdrawal waits for a sync's job, and exits with 0 without the matching files of that job.

--control starts the withdrawal after that job.
"""

from common import TIMEOUT_SECONDS, require
from harness import create_records, run_script, stop_process


SYNC = ("dataset", "sync", "--input", "input/{partition}", "--output", "sorted", "--key", "0:10")
WITHDRAW = ("dataset", "withdraw", "sorted", "--file", "input/night/lyon")


def run_case(cluster, is_control):
    cluster.start_coordinator()
    worker = cluster.start_worker("worker")
    cluster.write_file("input/night/paris/0.dat", create_records(500, 0))
    cluster.write_file("input/night/lyon/1.dat", create_records(1000, 1))
    require(cluster.run_command(*SYNC)[0] == 0, "the first sync failed")
    stop_process(worker)  # The next job stays unfinished, as a large one would.
    cluster.write_file("input/night/lyon/2.dat", create_records(1000, 2))
    stop_process(cluster.start_job("sync", *SYNC)[0])
    if is_control:
        cluster.start_worker("worker-2")
        require(cluster.run_command(*SYNC)[0] == 0, "the second sync failed")
    command = cluster.start_process("withdraw", cluster.binary, *WITHDRAW)
    if not is_control:
        cluster.wait_for_log("withdraw", "waiting for job_id")
        cluster.start_worker("worker-2")
    status = command.wait(TIMEOUT_SECONDS)
    record_count = len(cluster.read_output("sorted", "--strict")) // 100
    return status == 0 and record_count != 500, (
        f"withdraw_status={status} lyon_record_count={record_count - 500}")


run_script(run_case)
