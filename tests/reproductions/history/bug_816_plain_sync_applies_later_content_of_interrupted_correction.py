"""After an interrupted correction, a plain sync replaces the records by any later content.

--control lets the correction finish before the file is cut.
"""

import signal

from common import TIMEOUT_SECONDS, require
from harness import create_records, run_script


SYNC = ("dataset", "sync", "--input", "input/{partition}", "--output", "sorted", "--key", "0:10",
        "--workers", "1")


def run_case(cluster, is_control):
    del cluster.environment["RANGESORT_COORDINATOR"]
    cluster.write_file("input/night/lyon.dat", create_records(1000, 1))
    require(cluster.run_command(*SYNC)[0] == 0, "the first sync failed")
    correction = create_records(2000, 2)
    cluster.write_file("input/night/lyon.dat", correction)
    if not is_control:
        cluster.write_file("gate", b"")
    command = cluster.start_process(
        "correction", cluster.binary, *SYNC, "--changed-files", "replace",
        RANGESORT_FAULTS=f"reduce.start=block:{cluster.get_path('gate')}")
    if not is_control:
        cluster.wait_for_log("correction", "writing output")
        command.send_signal(signal.SIGINT)
    require(
        command.wait(TIMEOUT_SECONDS) == (0 if is_control else 3),
        "the correction has another status")

    cluster.write_file("input/night/lyon.dat", correction[:700])
    status = cluster.run_command(*SYNC)[0]
    record_count = len(cluster.read_output("sorted")) // 100
    return record_count == 7, f"sync_status={status} record_count={record_count}"


run_script(run_case)
