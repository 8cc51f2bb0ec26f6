"""`drain --discard-runs` of the last worker must not wait for the runs of the running job.

With --control, the job is prepared instead of running.
"""

import subprocess
from pathlib import Path

from common import require, wait_until
from harness import create_records, run_script


def run_test(cluster, is_control):
    for index in range(10):
        cluster.write_file(f"input/{index}.dat", create_records(50_000, index))
    cluster.start_coordinator()
    gate = Path(cluster.get_path("gate"))
    if not is_control:
        gate.touch()
    worker = cluster.start_worker("worker", memory="16MiB",
                                  RANGESORT_FAULTS=f"map.done=block:{gate}@2")
    status, job = cluster.submit_job("input", "output", "--prepare" if is_control else "--detach")
    require(status == 0, f"submit exited with status={status}")
    wait_until(lambda: cluster.get_job(job["job_id"])["maps"]["completed"], "a map")
    require(
        cluster.run_command("drain", worker.worker_id, "--discard-runs")[0] == 0, "drain failed")
    gate.unlink(missing_ok=True)
    try:
        exit_status = worker.wait(45)
    except subprocess.TimeoutExpired:
        entry = cluster.list_workers()[0]
        return True, (f"after 45 s, state={entry['state']} problem={entry['problem']!r} "
                      f"blocked_reason={cluster.get_job(job['job_id'])['blocked_reason']!r}")
    require(
        cluster.get_job(job["job_id"])["state"] != "succeeded", "the job ended before the drain")
    return False, f"the worker exited with status={exit_status}"


run_script(run_test)
