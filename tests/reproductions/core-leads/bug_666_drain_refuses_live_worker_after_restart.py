"""`drain NAME --wait` exits with 2, for invalid usage, while a live worker reconnects.

The command waits for a coordinator that restarts, and reaches it before the worker does, which
is paused for 3 s. The control runs the command once the worker has reconnected. With
--unlogged-worker, the restarted coordinator's state lacks the worker.
"""
# variant: --unlogged-worker

import signal
import sys
import threading

from common import IS_CONTROL, get_last_line
from workspace import kill_process_tree, run_check

ATTEMPT_COUNT = 5


def check_drain(workspace):
    coordinator = workspace.start_coordinator()
    for attempt in range(ATTEMPT_COUNT):
        name = f"worker-{attempt}"
        if "--unlogged-worker" in sys.argv:
            kill_process_tree(coordinator)
            worker = workspace.start_worker(name)
        else:
            worker = workspace.start_worker(name)
            workspace.wait_for_workers(1)
            kill_process_tree(coordinator)
        worker.send_signal(signal.SIGSTOP)
        coordinator = workspace.start_process("coordinator", "coordinator", "--state", "state",
                                              "--listen",
                                              workspace.environment["RANGESORT_COORDINATOR"])
        threading.Timer(3, worker.send_signal, [signal.SIGCONT]).start()
        if IS_CONTROL:
            workspace.wait_for_workers(1)
        result = workspace.run_command("drain", name, "--wait", expected_status=None)
        if result.returncode == 2:
            workspace.wait_for_workers(1)
            return True, (f"attempt={attempt} has exit_status=2 for a worker that is alive: "
                          f"{get_last_line(result.stderr)}")
        if result.returncode != 0:
            return False, f"attempt={attempt} has exit_status={result.returncode}"
    return False, f"attempt_count={ATTEMPT_COUNT} drains have exit_status=0"


run_check(check_drain)
