"""Release 1.3 wrote nights to `sorted/DATE`, and the same nights by time to `sorted/by-time/DATE`.

After the upgrade both nightly commands keep their arguments, and a reader keeps its glob.

Control: the second series is in `sorted-by-time`.
"""

from common import IS_CONTROL, get_release
from harness import run_check

SECOND_ROOT = "sorted-by-time" if IS_CONTROL else "sorted/by-time"
KEYS_BY_ROOT = {"sorted": "0:10", SECOND_ROOT: "20:8"}


def check_second_series(workspace):
    workspace.write_file("scans/2027-03-01/depot-1.dat", seed=1)
    for root, key in KEYS_BY_ROOT.items():
        workspace.run_command("sort", "--input", "scans/2027-03-01", "--output",
                              f"{root}/2027-03-01", "--key", key, "--workers", 1,
                              program=get_release("1.3"))
    workspace.start_cluster()
    workspace.write_file("scans/2027-03-02/depot-1.dat", seed=2)
    results = [workspace.run_nightly("scans/2027-03-02", f"{root}/2027-03-02", "--key", key,
                                     expected_status=None) for root, key in KEYS_BY_ROOT.items()]
    results.append(workspace.run_command("read", f"{SECOND_ROOT}/2027-03-01*",
                                         expected_status=None))
    statuses = [result.returncode for result in results]
    return (any(statuses), "exit statuses of the two nightly commands, and of the read of the "
                           f"second series' old night: {statuses}")


run_check(check_second_series)
