"""A new night is sorted into a dataset that also has the adopted output `claims`.

`RangesortPartitionOverdue` fires once `dataset_last_partition_timestamp_seconds` is 26 hours old.

Control: the dataset has only nights.
"""

import time

from common import IS_CONTROL
from harness import run_check
from workspace import KEY_OPTIONS


def check_timestamp(workspace):
    workspace.start_cluster()
    for name in ("2027-03-01",) if IS_CONTROL else ("2027-03-01", "claims"):
        workspace.write_file(f"scans/{name}/a.dat", seed=name)
        workspace.run_command("submit", "--coordinator", workspace.address, "--input",
                              f"scans/{name}", "--output", f"sorted/{name}", *KEY_OPTIONS)
    workspace.run_command("dataset", "init", "sorted")
    time.sleep(3)
    workspace.write_file("scans/2027-03-02/a.dat", seed=2)
    start_time = time.time()
    workspace.run_nightly("scans/2027-03-02", "sorted/2027-03-02")
    for _ in range(20):  # Dataset metrics may lag.
        timestamps = [value for name, value in workspace.read_metrics().items()
                      if name.startswith("rangesort_dataset_last_partition_timestamp_seconds")]
        if timestamps and timestamps[0] >= start_time - 1:
            break
        time.sleep(1.2)
    (timestamp,) = timestamps
    return (timestamp < start_time - 1, "dataset_last_partition_timestamp_seconds is "
            f"{timestamp - start_time:+.1f} s from the start of the newest night's command")


run_check(check_timestamp)
