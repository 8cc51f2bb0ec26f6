"""A malformed CSV record, or a file without its header, is shown whole by /api/status.

--control: the input has no malformed record.
"""

import urllib.request

from common import IS_CONTROL, TIMEOUT_SECONDS, find_free_port
from harness import KEY_OPTIONS, generate_csv, run_scenario

TOKEN = "token-of-the-monitoring-system"
ACCOUNTS = ["A111122223333", "A444455556666"]


def check_status_api(workspace):
    token_path = workspace.write_file("token", TOKEN + "\n")
    address = f"127.0.0.1:{find_free_port()}"
    client_options = workspace.start_cluster("--http", address, "--http-token-file", token_path)
    workspace.write_file("scans/a.csv", generate_csv("a"))
    workspace.write_file("scans/b.csv", generate_csv("b") + (
        f"7,R1,{ACCOUNTS[0]}\n" if IS_CONTROL else f"7,R1, Depot 4,{ACCOUNTS[0]}\n"))
    workspace.write_file("scans/c.csv",
                         (generate_csv("c") if IS_CONTROL else "") + f"8,R2,{ACCOUNTS[1]}\n")
    workspace.run_command("submit", "--input", "scans", "--output", "sorted", *KEY_OPTIONS,
                          "--max-bad-files", "10", *client_options, expected_status=0)
    request = urllib.request.Request(f"http://{address}/api/status",
                                     headers={"Authorization": f"Bearer {TOKEN}"})
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    body = opener.open(request, timeout=TIMEOUT_SECONDS).read().decode()
    revealed = [account for account in ACCOUNTS if account in body]
    return bool(revealed), f"/api/status has these values of a non-key column: {revealed}"


run_scenario(check_status_api)
