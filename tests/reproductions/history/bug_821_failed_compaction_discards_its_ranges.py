"""A compaction that fails at its commit is cancelled, so the repeat writes every range again.

--control runs `dataset export`, which keeps its ranges after the same fault.
"""

import os

from common import TIMEOUT_SECONDS, require, wait_until
from harness import create_records, run_script, stop_process


SYNC = ("dataset", "sync", "--input", "input/{partition}", "--output", "sorted", "--key", "0:10")


def list_jobs(cluster, output):
    return [job for job in cluster.run_command("status")[1]["jobs"]
            if job["output"].endswith(output)]


def run_case(cluster, is_control):
    cluster.start_coordinator()
    worker = cluster.start_worker("worker")
    for index in range(2):
        cluster.write_file(f"input/night/{index}.dat", create_records(10_000, index))
        require(cluster.run_command(*SYNC)[0] == 0, "a sync failed")
    stop_process(worker)
    output = "export" if is_control else "sorted/night-revision-1"
    arguments = ["dataset", *(["export", "--output", output] if is_control else ["compact"]),
                 "sorted", "--ranges", "10"]
    command = cluster.start_process("first", cluster.binary, *arguments)
    wait_until(lambda: list_jobs(cluster, output), "the job")
    cluster.write_file(f"{output}/foreign.txt", b"foreign")
    cluster.start_worker("worker-2")
    require(command.wait(TIMEOUT_SECONDS) == 1, "the first command did not fail")
    require(list_jobs(cluster, output)[0]["reduces"]["completed"] == 10, "ranges are missing")
    os.unlink(cluster.get_path(f"{output}/foreign.txt"))
    require(cluster.run_command(*arguments)[0] == 0, "the repeat failed")
    jobs = list_jobs(cluster, output)
    reduce_count = sum(job["reduces"]["attempts"] for job in jobs)
    return reduce_count >= 20, (f"reduce_count={reduce_count} for 10 ranges, "
                                f"states={[job['state'] for job in jobs]}")


run_script(run_case)
