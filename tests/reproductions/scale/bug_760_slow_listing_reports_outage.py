"""A job whose storage requests all succeed must not report that storage is unavailable.

The trigger holds the commit's listing of the input until the job reports why it is blocked. The
control does not hold it.
"""

import os
import tempfile

from concurrent.futures import ThreadPoolExecutor

from common import IS_CONTROL, report_verdict, require, wait_until
from harness import Cluster, create_night_with_withdrawal, export_dataset


def main():
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor() as executor:
        gate_path = f"{directory}/gate"
        os.environ["RANGESORT_FAULTS"] = f"coordinator.late_files=block:{gate_path}"
        with Cluster() as cluster:
            create_night_with_withdrawal(cluster, 4)
            if not IS_CONTROL:
                open(gate_path, "w").close()
            export = executor.submit(export_dataset, cluster)
            wait_until(lambda: export.done() or cluster.get_last_job()["blocked_reason"],
                       "the end of the export, or its blocked_reason", interval_seconds=0.2)
            reason = cluster.get_last_job()["blocked_reason"] or ""
            if not IS_CONTROL:
                require("listing" in reason, f"blocked_reason={reason} names no listing")
                os.remove(gate_path)
            require(export.result()["record_count"] == 75_000, "the export is wrong")
    return "unavailable" in reason, f"no request failed; blocked_reason={reason}"


report_verdict(main)
