"""A worker in a crash loop keeps a job from omitting an unreadable file, although another is
healthy.

One input file becomes unreadable after the submission, which `--max-bad-files` allows. One worker
is killed whenever it opens an input file, and is restarted every 5 s. The control does not restart
that worker.
"""
# mark: large

import time

from common import IS_CONTROL
from workspace import KEY_OPTIONS, kill_process_tree, make_records, run_check, write_records

OBSERVATION_SECONDS = 90


def check_job(workspace):
    paths = [workspace.directory / f"scans/{index}.dat" for index in range(4)]
    for index, path in enumerate(paths):
        write_records(path, make_records(index, 50_000))
    workspace.start_coordinator()
    job_id = workspace.query_json("submit", "--input", "scans", "--output", "sorted", *KEY_OPTIONS,
                                  "--max-bad-files", 1, "--detach")["job_id"]
    crash_prefix = workspace.make_fault_prefix(paths, "openat", "signal=KILL")
    crashing_worker = workspace.start_worker("crashing", prefix=crash_prefix)
    workspace.start_worker("healthy",
                           prefix=workspace.make_fault_prefix([paths[2]], "openat", "error=EACCES"))
    start_time = time.monotonic()
    while time.monotonic() - start_time < OBSERVATION_SECONDS:
        time.sleep(5)
        job = workspace.query_json("status", job_id)
        if job["state"] != "running":
            break
        kill_process_tree(crashing_worker)
        if not IS_CONTROL:
            crashing_worker = workspace.start_worker("crashing", prefix=crash_prefix)
    return job["state"] == "running", (
        f"after seconds={time.monotonic() - start_time:.0f} the job has state={job['state']} "
        f"maps={job['maps']} blocked_reason={job['blocked_reason']}")


run_check(check_job)
