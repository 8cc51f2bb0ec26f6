"""After the runbook's new start on an empty state, a standby that still expects the former cluster
id reports no problem anywhere, and then does not take over.

--control: the standby's saved id is deleted too.
"""

import shutil
import time
import urllib.error
import urllib.request

from common import IS_CONTROL, TIMEOUT_SECONDS, find_free_port, wait_until
from harness import run_check
from workspace import kill_process_tree


def read_health_status(address):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        return opener.open(f"http://{address}/healthz", timeout=TIMEOUT_SECONDS).status
    except urllib.error.HTTPError as error:
        return error.code


def check_standby(workspace):
    address, http_address = (f"127.0.0.1:{find_free_port()}" for _ in range(2))
    standby_home = workspace.directory / "standby-home"
    standby_home.mkdir()
    secret_path = workspace.directory / "secret"
    secret_path.write_text("s" * 32)
    workspace.environment["RANGESORT_SECRET_FILE"] = str(secret_path)

    def start_standby():
        return workspace.start_process(
            "standby", "coordinator", "--cluster-id", "saved", "--standby", "--state",
            workspace.directory / "state", "--listen", address, "--http", http_address,
            variables={"HOME": str(standby_home)})

    standby = start_standby()
    wait_until(lambda: "became leader" in workspace.read_log("standby"), "the standby leads")
    kill_process_tree(standby)
    shutil.rmtree(workspace.directory / "state")
    if IS_CONTROL:
        shutil.rmtree(standby_home / ".local")
    leader = workspace.start_coordinator("--cluster-id", "saved")
    start_standby()
    wait_until(lambda: workspace.read_log("standby").count("coordinator listening") == 2,
               "the standby listens")
    time.sleep(8)
    health_status = read_health_status(http_address)
    has_warning = " warning " in workspace.read_log("standby")
    kill_process_tree(leader)
    result = workspace.run_command("status", "--coordinator", address, "--connect-timeout", "40s",
                                   expected_status=None)
    return health_status == 200 and result.returncode != 0, (
        f"health_status={health_status} has_warning={has_warning} "
        f"takes_over={result.returncode == 0}")


run_check(check_standby)
