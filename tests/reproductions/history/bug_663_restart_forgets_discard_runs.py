"""`drain --discard-runs` of the last worker must end it, also across a restart of the coordinator.

The worker has the runs of a prepared job, and is paused for 3 s. --control leaves out the restart.
"""

import signal
import subprocess

from common import require, wait_until
from harness import create_records, run_script, stop_process


def run_test(cluster, is_control):
    cluster.write_file("input/scans.dat", create_records(20_000, seed=1))
    coordinator = cluster.start_coordinator()
    worker = cluster.start_worker("worker")
    require(cluster.submit_job("input", "output", "--prepare")[0] == 0, "submit --prepare failed")
    worker.send_signal(signal.SIGSTOP)
    wait_until(lambda: cluster.list_workers()[0]["state"] == "suspect", "the worker's silence")
    require(
        cluster.run_command("drain", worker.worker_id, "--discard-runs")[0] == 0, "drain failed")
    if not is_control:
        stop_process(coordinator)
        cluster.start_coordinator()
    worker.send_signal(signal.SIGCONT)
    try:
        return False, f"the worker exited with status={worker.wait(30)}"
    except subprocess.TimeoutExpired:
        entry = cluster.list_workers()[0]
        return True, f"after 30 s, state={entry['state']} problem={entry['problem']!r}"


run_script(run_test)
