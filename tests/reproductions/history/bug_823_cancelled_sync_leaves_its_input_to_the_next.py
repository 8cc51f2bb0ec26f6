"""A first sync with a wrong --input is cancelled, but the corrected command sorts that input too.

--control leaves out the cancelled sync.
"""

from common import require
from harness import create_records, run_script, stop_process


SYNC = ("dataset", "sync", "--output", "sorted", "--key", "0:10")
INPUT = ("--input", "input/{partition}")


def run_case(cluster, is_control):
    cluster.start_coordinator()
    cluster.write_file("input/night/lyon.dat", create_records(1000, 1))
    cluster.write_file("input/night/paris.dat", create_records(100, 2))
    cluster.write_file("staging/night/test.dat", create_records(10, 3))
    if not is_control:
        command, job_id = cluster.start_job("wrong", *SYNC, "--input", "staging/{partition}")
        stop_process(command)
        require(cluster.run_command("cancel", job_id)[0] == 0, "cancel failed")
    cluster.start_worker("worker")
    status, reply = cluster.run_command(*SYNC, *INPUT)
    if status == 2 and "to leave it out, add --partition night" in reply["stderr"]:
        status = cluster.run_command(*SYNC, *INPUT, "--partition", "night")[0]
    record_count = len(cluster.read_output("sorted")) // 100
    return status == 0 and record_count != 1100, (
        f"sync_status={status} record_count={record_count} of 1100")


run_script(run_case)
