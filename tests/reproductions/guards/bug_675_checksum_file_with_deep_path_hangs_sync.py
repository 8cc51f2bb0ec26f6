"""A checksum file of 100 KB whose path has 50,000 components stops the sync of all partitions.

--control: the path has 5 components.
"""

import subprocess

from common import IS_CONTROL
from harness import KEY_OPTIONS, WORKER_OPTIONS, generate_csv, run_scenario

TIMEOUT_SECONDS = 45


def check_sync(workspace):
    for name in ("2027-03-01", "2027-03-02"):
        workspace.write_file(f"scans/{name}/depot.csv", generate_csv(name))
    directories = "d/" * (5 if IS_CONTROL else 50_000)
    workspace.write_file("scans/2027-03-01/SHA256SUMS", f"{'0' * 64}  {directories}other.csv\n")
    process = workspace.start_process("dataset", "sync", "--input", "scans/{partition}", "--output",
                                      "sorted", "--max-bad-files", "10", *KEY_OPTIONS,
                                      *WORKER_OPTIONS)
    try:
        outcome = f"ended with exit_status={process.wait(TIMEOUT_SECONDS)}"
    except subprocess.TimeoutExpired:
        outcome = f"still runs after timeout_seconds={TIMEOUT_SECONDS}"
    row_count = workspace.count_rows("sorted/2027-03-02")
    return process.poll() is None, f"the sync {outcome}; the intact night has row_count={row_count}"


run_scenario(check_sync)
