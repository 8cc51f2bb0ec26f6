"""After the documented downgrade and another upgrade, the package's coordinator never leads, and
advises restoring the state.

--control: release 2.0 has not run on the host before.
"""

import shutil

from common import IS_CONTROL, get_release
from harness import run_check
from workspace import kill_process_tree


def check_upgrade(workspace):
    state_path = workspace.directory / "state"
    if not IS_CONTROL:
        kill_process_tree(workspace.start_coordinator("--cluster-id", "saved"))
        shutil.rmtree(state_path)  # Step 4 of "Downgrading".
    kill_process_tree(workspace.start_coordinator(program=get_release("1.3")))
    workspace.start_process("upgraded", "coordinator", "--cluster-id", "saved", "--state",
                            state_path, "--listen", workspace.address)
    result = workspace.run_command("status", "--coordinator", workspace.address,
                                   expected_status=None)
    return result.returncode != 0, f"exit_status={result.returncode} {result.stderr}"


run_check(check_upgrade)
