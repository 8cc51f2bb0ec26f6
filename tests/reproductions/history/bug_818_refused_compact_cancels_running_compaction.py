"""A `dataset compact` that is refused for its options aborts and cancels the running one.

--control gives both commands the same options.
"""

from common import TIMEOUT_SECONDS, require, wait_until
from harness import create_records, run_script, stop_process


SYNC = ("dataset", "sync", "--input", "input/{partition}", "--output", "sorted", "--key", "0:10")
COMPACT = ("dataset", "compact", "sorted")


def run_case(cluster, is_control):
    cluster.start_coordinator()
    worker = cluster.start_worker("worker")
    for index in range(2):
        cluster.write_file(f"input/night/{index}.dat", create_records(1000, index))
        require(cluster.run_command(*SYNC)[0] == 0, "a sync failed")
    stop_process(worker)  # The compaction stays unfinished, as a large one would.
    first = cluster.start_process("first", cluster.binary, *COMPACT, "--compression", "zstd")
    job_id = wait_until(lambda: next((
        job["job_id"] for job in cluster.run_command("status")[1]["jobs"]
        if "revision" in job["output"]), None), "the compaction's job")
    status, reply = cluster.run_command(*COMPACT, "--timeout", "10s",
                                        *["--compression", "zstd"] * is_control)
    cluster.start_worker("worker-2")
    first_status = first.wait(TIMEOUT_SECONDS)
    state = cluster.get_job(job_id)["state"]
    return first_status != 0, (f"first_status={first_status} job_state={state} "
                               f"second_status={status} second_error={reply.get('error')}")


run_script(run_case)
