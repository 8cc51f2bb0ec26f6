"""A failed job with all its ranges must keep them when a file with other columns arrives.

The late file's name sorts before the job's files. With --control it sorts after them.
"""

from harness import create_csv, describe_reply, run_script


def run_test(cluster, is_control):
    record_count = cluster.write_csv_files()
    cluster.start_coordinator()
    failed_job = cluster.fail_csv_job_at_commit("--max-bad-files", "10")
    cluster.write_file(f"input/{'nice' if is_control else 'brest'}.csv",
                       create_csv(100, 9, "parcel,time,depot,note\n", ",x"))
    status, job = cluster.submit_csv_job("--max-bad-files", "10")
    if status == 0:
        is_correct = job["record_count"] == record_count and job["job_id"] == failed_job["job_id"]
    else:  # A refusal is correct if the job's work remains.
        is_correct = not cluster.get_job(failed_job["job_id"])["cleaned_up"]
    return not is_correct, (f"the failed job had record_count={record_count}; the repeat has "
                            f"{describe_reply(status, job)} "
                            f"is_same_job={job.get('job_id') == failed_job['job_id']}")


run_script(run_test)
