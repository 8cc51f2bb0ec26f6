"""A job is cancelled after a backup of the state. With `--restored` it must never be published.

--control takes the backup while the job is prepared instead of running.
"""

import os
import shutil
import time

from common import require
from harness import create_records, run_script, stop_process


def run_test(cluster, is_control):
    cluster.write_file("input/scans.dat", create_records(20_000, seed=1))
    coordinator = cluster.start_coordinator()
    if is_control:
        worker = cluster.start_worker("worker")
        status, job = cluster.submit_job("input", "output", "--prepare")
        stop_process(worker)
    else:  # Without a worker, the job stays unfinished.
        status, job = cluster.submit_job("input", "output", "--detach")
    require(status == 0, f"submit exited with status={status}")
    job_id = job["job_id"]
    stop_process(coordinator)
    shutil.copytree(cluster.get_path("state"), cluster.get_path("backup"))
    coordinator = cluster.start_coordinator()
    status, job = cluster.run_command("cancel", job_id)
    require(status == 0 and job["state"] == "cancelled", f"cancel exited with status={status}")

    stop_process(coordinator)
    shutil.rmtree(cluster.get_path("state"))
    shutil.copytree(cluster.get_path("backup"), cluster.get_path("state"))
    cluster.start_coordinator("--restored")
    restored = cluster.get_job(job_id)
    cluster.start_worker("worker")
    manifest_path = cluster.get_path("output/_manifest.json")
    deadline = time.monotonic() + 30
    while not os.path.exists(manifest_path) and time.monotonic() < deadline:
        time.sleep(0.2)
    time.sleep(0.5)
    is_published = os.path.exists(manifest_path)
    return is_published, (
        f"after the restore state={restored['state']} "
        f"error={(restored['error'] or {}).get('code')}; without any further command "
        f"state={cluster.get_job(job_id)['state']} is_published={is_published}")


run_script(run_test)
