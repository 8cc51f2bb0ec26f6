"""The nightly command exits with status 2, because nothing was delivered for its night.

Control: the night is refused for a file with a reserved suffix instead.
"""

import time

from common import IS_CONTROL
from harness import run_check


def check_refusal_metric(workspace):
    workspace.start_cluster()
    workspace.write_file("scans/2027-03-01/depot-1.dat", seed=1)
    workspace.run_nightly("scans/2027-03-01", "sorted/2027-03-01")
    (workspace.directory / "scans/2027-03-02").mkdir()
    if IS_CONTROL:
        workspace.write_file("scans/2027-03-02/depot-1.dat.bak", seed=2)
    workspace.run_nightly("scans/2027-03-02", "sorted/2027-03-02", expected_status=2)
    prefixes = ("rangesort_refused_outputs", "rangesort_dataset_incomplete_partitions",
                "rangesort_dataset_pending_files")
    for _ in range(20):  # Dataset metrics may lag.
        values = {name.partition("{")[0]: value for name, value in workspace.read_metrics().items()
                  if name.startswith(prefixes)}
        if any(values.values()):
            break
        time.sleep(1.2)
    return not any(values.values()), f"after exit status 2: {values}"


run_check(check_refusal_metric)
