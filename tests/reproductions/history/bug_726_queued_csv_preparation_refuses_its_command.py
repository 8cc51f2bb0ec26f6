"""A CSV preparation that was submitted before the first file, and is queued, must be continued.

With --control, one file exists at the first submission.
"""

import os

from common import require
from harness import create_csv, create_records, describe_reply, run_script


def run_test(cluster, is_control):
    os.makedirs(cluster.get_path("input"))
    if is_control:
        cluster.write_file("input/brest.csv", create_csv(100, 9))
    cluster.write_file("other/scans.dat", create_records(100, seed=1))
    cluster.start_coordinator()
    require(cluster.submit_job("other", "other-output", "--detach")[0] == 0, "submit failed")
    status, job = cluster.submit_csv_job("--input-format", "csv", "--detach", "--prepare")
    require(status == 0 and job["state"] == "queued", f"submit exited with status={status}")
    cluster.write_csv_files()
    status, job = cluster.submit_csv_job("--input-format", "csv", "--detach")
    return status != 0, f"the command without --prepare has {describe_reply(status, job)}"


run_script(run_test)
