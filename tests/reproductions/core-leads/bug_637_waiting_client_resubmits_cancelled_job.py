"""A waiting `submit` submits its job again after a cancellation, and the output is published.

The job is older than 1,000 others, so the history drops it at the first submission after its end.
Its client is stopped meanwhile. The control has only 10 other jobs.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from common import IS_CONTROL, TIMEOUT_SECONDS, wait_until
from workspace import KEY_OPTIONS, make_records, run_check, write_records

OTHER_JOB_COUNT = 10 if IS_CONTROL else 1000


def check_cancellation(workspace):
    def add_ended_job(index):
        job = workspace.query_json("submit", "--input", "scans", "--output", f"other-{index}",
                                   *KEY_OPTIONS, "--detach")
        workspace.run_command("cancel", job["job_id"])

    write_records(workspace.directory / "scans/a.dat", make_records(1))
    workspace.start_coordinator()
    client = workspace.start_process("submit", "submit", "--input", "scans", "--output", "sorted",
                                     *KEY_OPTIONS)
    job_id = wait_until(lambda: workspace.query_json("status")["jobs"], "the job")[0]["job_id"]
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(add_ended_job, range(OTHER_JOB_COUNT)))
    client.send_signal(signal.SIGSTOP)
    time.sleep(6)  # Until its pending request is answered.
    workspace.run_command("cancel", job_id)
    add_ended_job(OTHER_JOB_COUNT)
    client.send_signal(signal.SIGCONT)
    workspace.start_worker()
    exit_status = client.wait(timeout=TIMEOUT_SECONDS)
    is_published = (workspace.directory / "sorted/_manifest.json").exists()
    return is_published, (f"`cancel` has exit_status=0; the waiting client has "
                          f"exit_status={exit_status}, and is_published={is_published}")


run_check(check_cancellation)
