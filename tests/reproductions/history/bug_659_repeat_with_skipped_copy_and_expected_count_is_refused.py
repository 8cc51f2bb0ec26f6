"""The same command must attach to its unfinished job, although the job has yet to skip a copy.

--control leaves out the copy.
"""

from common import require
from harness import create_records, describe_reply, run_script

OPTIONS = ["--duplicate-files", "skip", "--expect-records", "80000", "--detach"]


def run_test(cluster, is_control):
    for index in range(4):
        cluster.write_file(f"input/lyon-{index}.dat", create_records(20_000, index))
    if not is_control:
        cluster.write_file("input/resent.dat", create_records(20_000, 0))
    cluster.start_coordinator()
    status, job = cluster.submit_job("input", "output", *OPTIONS)
    require(status == 0, f"submit exited with status={status}")
    status, reply = cluster.submit_job("input", "output", *OPTIONS)
    cluster.start_worker("worker")
    require(cluster.run_command("wait", job["job_id"])[0] == 0, "the job failed")
    return status != 0, (
        f"the job succeeded; its repeated command had {describe_reply(status, reply)}")


run_script(run_test)
