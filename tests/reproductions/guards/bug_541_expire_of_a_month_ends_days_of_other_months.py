"""With outputs named MONTH/DAY, `expire --partition 01` also ends the first day of every month.

--control: the pattern is `01/*`.
"""

from common import IS_CONTROL
from harness import KEY_OPTIONS, WORKER_OPTIONS, generate_csv, run_scenario


def check_expiry(workspace):
    for date in ("2027-01-30", "2027-01-31", "2027-02-01", "2027-02-02"):
        workspace.write_file(f"scans/{date}/depot.csv", generate_csv(date))
    workspace.run_command("dataset", "sync", "--input", "scans/{date}", "--output",
                          "sorted/2027/{month}/{day}", *KEY_OPTIONS, *WORKER_OPTIONS,
                          expected_status=0)
    result = workspace.run_command("dataset", "expire", "sorted/2027", "--partition",
                                   "01/*" if IS_CONTROL else "01")
    expired_names = [line.split()[-1] for line in result.stdout.splitlines()]
    is_mixed = "02/01" in expired_names and "01/30" in expired_names
    return is_mixed, f"exit_status={result.returncode}, expired partitions: {expired_names}"


run_scenario(check_expiry)
