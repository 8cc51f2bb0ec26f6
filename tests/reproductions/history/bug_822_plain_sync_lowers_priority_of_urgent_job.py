"""A sync or watch without --priority demotes the urgent job of another sync when it attaches.

--control leaves out the second sync.
"""

from common import require
from harness import create_records, run_script


SYNC = ("dataset", "sync", "--input", "input/{partition}", "--output", "sorted", "--key", "0:10")


def run_case(cluster, is_control):
    cluster.start_coordinator()  # Without a worker the jobs stay unfinished, as large ones would.
    cluster.write_file("input/night/lyon.dat", create_records(1000, 1))
    cluster.write_file("other.dat", create_records(1000, 2))
    other_id = cluster.run_command("submit", "--input", "other.dat", "--output", "other", "--key",
                                   "0:10", "--priority", "1", "--detach")[1]["job_id"]
    cluster.start_job("urgent", *SYNC, "--priority", "10")
    require(cluster.get_job(other_id)["state"] == "queued", "the other job was not suspended")
    if not is_control:
        cluster.run_command(*SYNC, "--timeout", "10s")
    state = cluster.get_job(other_id)["state"]
    return state != "queued", f"the job with priority=1 has state={state}"


run_script(run_case)
