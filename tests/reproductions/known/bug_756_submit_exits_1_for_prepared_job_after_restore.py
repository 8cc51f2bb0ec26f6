"""A waiting `submit` exits with 1, and no error, after a restore of a state with its prepared job.

The restore follows the runbook. Correct outcomes: the command submits again and succeeds, exits
with 3, or reports an error such as `state_restored`. The control restarts without a restore.
"""

import json
import shutil

from common import IS_CONTROL, TIMEOUT_SECONDS, find_free_port, wait_until
from harness import run_check
from workspace import KEY_OPTIONS, make_records, write_records, kill_process_tree


def check(workspace):
    records = make_records(1, 5000)
    write_records(workspace.directory / "input/a.dat", records)
    address = f"127.0.0.1:{find_free_port()}"
    state, backup, gate = (workspace.directory / name for name in ("state", "backup", "gate"))

    def start_coordinator(name, *options):
        process = workspace.start_process(name, "coordinator", "--state", state, "--listen",
                                          address, *options)
        wait_until(lambda: "became leader" in workspace.read_log(name), f"{name} leads")
        return process

    gate.touch()
    coordinator = start_coordinator("first")
    workspace.start_process("worker", "worker", "--coordinator", address, "--scratch", "scratch",
                            "--memory", "32MiB",
                            variables={"RANGESORT_FAULTS": f"reduce.start=block:{gate}"})
    command = ("submit", "--coordinator", address, "--connect-timeout", "60s", "--input", "input",
               "--output", "sorted", "--json", *KEY_OPTIONS)
    workspace.run_command(*command, "--prepare")
    kill_process_tree(coordinator)
    shutil.copytree(state, backup)

    coordinator = start_coordinator("second")
    client = workspace.start_process("client", *command)
    wait_until(lambda: "point=reduce.start" in workspace.read_log("worker"),
                       "a reduce starts")
    kill_process_tree(coordinator)
    if not IS_CONTROL:
        shutil.rmtree(state)
        backup.rename(state)
    start_coordinator("third", *(() if IS_CONTROL else ("--restored",)))
    gate.unlink()

    exit_status = client.wait(timeout=TIMEOUT_SECONDS)
    status = json.loads((workspace.directory / "client.out").read_text())
    description = (f"exit_status={exit_status} state={status.get('state')} "
                   f"error={status.get('error')} "
                   f"last_message={workspace.read_log('client').strip().splitlines()[-1:]}")
    if exit_status == 0:
        return workspace.read_records("sorted") != sorted(records), description
    return exit_status != 3 and status.get("error") is None, description


run_check(check)
