"""With --run-storage, both workers of a prepared job must upload their runs and exit when drained.

The second drain starts while the first worker uploads. With --control it starts afterwards.
"""

import subprocess
from pathlib import Path

from common import TIMEOUT_SECONDS, require, wait_until
from harness import create_records, run_script

OPTIONS = ["--run-storage", "runs"]


def run_test(cluster, is_control):
    for index in range(16):
        cluster.write_file(f"input/{index}.dat", create_records(50_000, index))
    cluster.start_coordinator()
    gate = Path(cluster.get_path("gate"))
    first = cluster.start_worker("a", RANGESORT_FAULTS=f"run_storage.write=block:{gate}")
    second = cluster.start_worker("b")
    require(cluster.submit_job("input", "output", "--prepare", *OPTIONS)[0] == 0, "submit failed")
    gate.touch()
    require(cluster.run_command("drain", first.worker_id)[0] == 0, "drain failed")
    log_path = Path(cluster.get_path("a.log"))
    wait_until(lambda: "point=run_storage.write" in log_path.read_text(), "an upload")
    if is_control:
        gate.unlink()
        first.wait(TIMEOUT_SECONDS)
    require(cluster.run_command("drain", second.worker_id)[0] == 0, "drain failed")
    gate.unlink(missing_ok=True)
    first.wait(TIMEOUT_SECONDS)
    try:
        second.wait(45)
        problem = None
    except subprocess.TimeoutExpired:
        problem = next(entry["problem"] for entry in cluster.list_workers()
                       if entry["state"] == "draining")
        second.kill()
    cluster.start_worker("new")
    status, job = cluster.submit_job("input", "output", *OPTIONS)
    require(status == 0, f"submit exited with status={status}")
    rerun_count = job["maps"]["reruns"]
    return bool(problem or rerun_count), (
        f"second worker: problem={problem!r}; rerun_count={rerun_count} of "
        f"map_count={job['maps']['total']}")


run_script(run_test)
