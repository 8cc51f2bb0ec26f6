"""One job in a copy of a dataset, as in a rehearsal of a restore, removes the original from the
metrics, and so ends its alerts.

--control: no job runs in the copy.
"""

import shutil
import time

from common import IS_CONTROL
from harness import run_check


def check_metrics(workspace):
    workspace.start_cluster()
    for seed in (1, 2):
        workspace.write_file(f"scans/2027-03-01/{seed}.dat", seed)
        workspace.run_nightly("scans/2027-03-01", "sorted/2027-03-01")
    (workspace.directory / "scans/2027-03-01/cut.dat").write_bytes(b"x" * 55)
    workspace.run_nightly("scans/2027-03-01", "sorted/2027-03-01", expected_status=4)
    shutil.copytree(workspace.directory / "sorted", workspace.directory / "rehearsal")
    if not IS_CONTROL:
        workspace.run_command("dataset", "compact", "rehearsal", "--coordinator", workspace.address)
    name = f'rangesort_dataset_pending_files{{dataset="{workspace.directory}/sorted"}}'
    for _ in range(20):  # The metrics may lag.
        metrics = workspace.read_metrics()
        # Until the copy appears, the metrics may predate its job.
        is_current = IS_CONTROL or name.replace('/sorted"', '/rehearsal"') in metrics
        if is_current and metrics.get(name) == 1:
            break
        time.sleep(1.1)
    return metrics.get(name) != 1, f"pending_files={metrics.get(name)} for the original, expected 1"


run_check(check_metrics)
