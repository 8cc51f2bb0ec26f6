"""A coordinator exits with `corrupt state log` on an intact state during a rolling restart of
MinIO.

Three servers are restarted one at a time, so a majority is always up and takes writes. Segments
that were written without the first server are listed, but answered with 404, while the second is
down. A standby that starts then, as after the reboot of its host, exits instead of waiting. The
control has only the second outage. Needs root.
"""
# mark: large

import time

from common import IS_CONTROL, get_last_line, wait_until
from network import MinioCluster
from workspace import kill_process_tree, run_check

STATE_URL = "s3://freight/state"


def try_start_coordinator(workspace):
    """The false 404s can last for another 20 s after the return of the last server."""
    process = workspace.start_process("coordinator", "coordinator", "--state", STATE_URL,
                                      "--listen", workspace.environment["RANGESORT_COORDINATOR"])
    while process.poll() is None:
        if workspace.run_command("status", "--connect-timeout", "3s",
                                 expected_status=None).returncode == 0:
            return True
    return False


def check_standby(workspace):
    store = MinioCluster(workspace, 3)
    leader = workspace.start_coordinator(state=STATE_URL)
    if not IS_CONTROL:
        store.kill_servers(0)
        store.end_outage(0)
    store.kill_servers(1)
    store.wait_for_drives()
    standby = workspace.start_process("standby", "coordinator", "--state", STATE_URL, "--listen",
                                      "127.0.0.1:7401", "--standby")
    time.sleep(5)
    store.start_servers(1)
    store.wait_for_drives()
    time.sleep(10)

    exit_status = standby.poll()
    if exit_status is None:
        return False, "the standby keeps running"
    kill_process_tree(leader)
    wait_until(lambda: try_start_coordinator(workspace), "a coordinator opens the state", 60)
    return True, (f"a later coordinator opens the state, but the standby has exit_status="
                  f"{exit_status}: {get_last_line(workspace.read_log('standby'))}")


run_check(check_standby)
