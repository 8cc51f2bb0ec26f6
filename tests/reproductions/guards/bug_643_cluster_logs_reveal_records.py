"""The log files of `cluster` have mode 0644, and quote records of input with mode 0700.

Needs root. --control: the input has no malformed record.
"""

from common import IS_CONTROL
from harness import KEY_OPTIONS, OTHER_USER_ID, generate_csv, require_root, run_scenario

ACCOUNT = "A111122223333"


def check_cluster_logs(workspace):
    require_root()
    client_options = workspace.start_cluster()
    workspace.create_directory("scans", 0o700)
    workspace.write_file("scans/a.csv", generate_csv("a") + (
        f"7,R1,{ACCOUNT}\n" if IS_CONTROL else f"7,R1, Depot 4,{ACCOUNT}\n"))
    workspace.create_directory("sorted", 0o700)
    workspace.run_command("submit", "--input", "scans", "--output", "sorted", *KEY_OPTIONS,
                          *client_options, expected_status=0 if IS_CONTROL else 1)
    paths = workspace.run_program(["grep", "-rls", ACCOUNT, "cluster-parent"],
                                  user_id=OTHER_USER_ID).stdout.split()
    return bool(paths), f"another user finds the record in {sorted(paths)}"


run_scenario(check_cluster_logs)
