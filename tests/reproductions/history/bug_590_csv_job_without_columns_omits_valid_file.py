"""A CSV file that is empty at the submission, and complete before the seal, must be sorted.

With --control, the file has its header at the submission.
"""

from common import require
from harness import create_csv, create_records, describe_reply, run_script


def run_test(cluster, is_control):
    cluster.write_file("input/lyon.csv", create_csv(0, 1) if is_control else b"")
    cluster.write_file("other/scans.dat", create_records(100, seed=1))
    cluster.start_coordinator()
    require(cluster.submit_job("other", "other-output", "--detach")[0] == 0, "submit failed")
    status, job = cluster.submit_csv_job("--detach", "--allow-empty", "--max-bad-files", "10")
    require(status == 0 and job["state"] == "queued", f"submit exited with status={status}")
    cluster.write_file("input/lyon.csv", create_csv(1000, 1))
    cluster.start_worker("worker")
    status, job = cluster.run_command("wait", job["job_id"])
    messages = [file["message"].split(": ", 1)[-1] for file in job["omitted_files"]]
    return status == 0 and job["record_count"] != 1000 and not (
        job["changed_files"] or job["late_files"]), f"{describe_reply(status, job)} {messages}"


run_script(run_test)
