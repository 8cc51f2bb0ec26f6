"""A job that was prepared with --max-bad-records must end like a new job with the final options.

With --control, the preparation has the final options.
"""

from common import require
from harness import create_csv, describe_reply, run_script


def run_test(cluster, is_control):
    cluster.write_csv_files()
    cluster.write_file("input/nice.csv", create_csv(1000, 7) + b"one bad record\n")
    cluster.start_coordinator()
    cluster.start_worker("worker")
    options = ["--max-bad-files", "10"]
    status, _ = cluster.submit_csv_job("--prepare", *options,
                                       *([] if is_control else ["--max-bad-records", "5"]))
    require(status == 0, f"submit --prepare exited with status={status}")
    new_status, new_job = cluster.submit_csv_job(*options, output_url="new")
    cluster.submit_csv_job(*options)
    status, job = cluster.submit_csv_job(*options)
    return (status, job.get("record_count")) != (new_status, new_job.get("record_count")), (
        f"a new job has {describe_reply(new_status, new_job)}; the second repeat of the prepared "
        f"one has {describe_reply(status, job)}")


run_script(run_test)
