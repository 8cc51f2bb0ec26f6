"""Bug 888: a standby can read the state, but not write it. Its /healthz is 200, and it exits at
its takeover.

The control can write the state.
"""

import urllib.error
import urllib.request
from pathlib import Path

from common import IS_CONTROL, PROGRAM, TIMEOUT_SECONDS, require, wait_until
from harness import find_free_address, run_check, run_program, start_process
from workspace import kill_process_tree


def fetch_health(address):
    """Returns "healthy", "read-only", or None for any other reply and for no reply."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        opener.open(f"http://{address}/healthz", timeout=TIMEOUT_SECONDS)
    except urllib.error.HTTPError as error:
        return "read-only" if b"EROFS" in error.read() else None
    except OSError:
        return None
    return "healthy"


def check_behaviour():
    address, http_address = find_free_address(), find_free_address()
    leader = start_process(PROGRAM, "coordinator", "--state", "state", "--listen", address)
    run_program("status", "--coordinator", address)
    mount_command = "true" if IS_CONTROL else "mount --bind -o ro state state"
    standby = start_process("unshare", "--mount", "sh", "-c", f'{mount_command} && exec "$@"', "sh",
                            PROGRAM, "coordinator", "--standby", "--state", "state", "--listen",
                            find_free_address(), "--http", http_address)
    log_path = Path("process-1.log")
    # A stall of the leader may start the takeover before the first reply.
    health = wait_until(lambda: fetch_health(http_address) or
                        (standby.poll() is not None and "exited"), "the standby's /healthz")
    if health == "read-only":
        return False, "/healthz names the cause"
    kill_process_tree(leader)
    wait_until(lambda: standby.poll() is not None or "became leader" in log_path.read_text(),
               "the takeover")
    log = log_path.read_text()
    if "became leader" in log:
        return False, "the standby has taken over"
    require("EROFS" in log, f"the standby has exited for another cause: {log}")
    return "coordinator listening" in log, f"health={health}, exit_status={standby.returncode}"


run_check(check_behaviour)
