"""The command of a running or finished job must be repeatable after a file with other columns came.

The late file's name sorts before the job's files. With --control it sorts after them.
"""

from common import require
from harness import create_csv, describe_reply, run_script


def run_test(cluster, is_control):
    cluster.write_csv_files()
    cluster.start_coordinator()
    status, job = cluster.submit_csv_job("--detach")
    require(status == 0, f"submit exited with status={status}")
    cluster.write_file(f"input/{'nice' if is_control else 'brest'}.csv",
                       create_csv(100, 9, "parcel,time,depot,note\n", ",x"))
    running_status, _ = cluster.submit_csv_job("--detach")
    cluster.start_worker("worker")
    require(cluster.run_command("wait", job["job_id"])[0] == 0, "the job failed")
    status, job = cluster.submit_csv_job()
    return running_status != 0 or status != 0 or not job["late_files"], (
        f"while the job runs status={running_status}; afterwards {describe_reply(status, job)}")


run_script(run_test)
