"""A failed job that is continued with --max-bad-records must sort the file that it had omitted.

With --control, the job is cancelled before the second command.
"""

from harness import create_csv, describe_reply, run_script


def run_test(cluster, is_control):
    record_count = cluster.write_csv_files() + 1000
    cluster.write_file("input/nice.csv", create_csv(1000, 7) + b"one bad record\n")
    cluster.start_coordinator()
    failed_job = cluster.fail_csv_job_at_commit("--max-bad-files", "10")
    if is_control:
        cluster.run_command("cancel", failed_job["job_id"])
    status, job = cluster.submit_csv_job("--max-bad-files", "10", "--max-bad-records", "5")
    return status == 0 and job["record_count"] != record_count, (
        f"a new job has record_count={record_count}; this one has {describe_reply(status, job)}")


run_script(run_test)
