"""The first syncs of two series in one root run at the same time.

One series gets an empty output with exit status 0. The worker starts only after both commands have
begun their transactions, which stands for a first job that takes some time.
--control runs the two commands one after the other.
"""

import json

from common import TIMEOUT_SECONDS, SetupError, find_free_port, wait_until
from harness import make_records, run_script

NIGHT = "2027-03-01"
KEYS_BY_SERIES = {"parcel": "0:20", "time": "40:20"}


def count_jobs(environment, address):
    result = environment.run_command("status", "--coordinator", address, "--json")
    return len(json.loads(result.stdout).get("jobs", [])) if result.returncode == 0 else 0


def check_behaviour(environment, is_control):
    address = f"127.0.0.1:{find_free_port()}"
    environment.start_command("coordinator", "--state", "state", "--listen", address)
    environment.write_file(f"scans/{NIGHT}/depot.dat", make_records(NIGHT))

    def start_worker():
        environment.start_command("worker", "--coordinator", address, "--scratch", "scratch")

    if is_control:
        start_worker()
    commands = []
    for series, key in KEYS_BY_SERIES.items():
        command = environment.start_command(
            "dataset", "sync", "--coordinator", address, "--input", "scans/{date}", "--output",
            f"sorted/{series}-{{date}}", "--record-size", 100, "--key", key)
        commands.append(command)
        if is_control:
            command.wait(TIMEOUT_SECONDS)
        wait_until(lambda: command.poll() is not None
                   or count_jobs(environment, address) >= len(commands), "the submission")
    if not is_control:
        start_worker()
    statuses = [command.wait(TIMEOUT_SECONDS) for command in commands]
    if 0 not in statuses:
        raise SetupError(f"the commands exited with {statuses}")
    record_counts = {
        series: sum(environment.read_labels("sorted", "--partition", f"{series}-{NIGHT}",
                                            "--strict").values())
        for series, status in zip(KEYS_BY_SERIES, statuses) if status == 0}
    return (set(record_counts.values()) != {1000},
            f"the syncs exit with {statuses}; of 1000 records, the series have {record_counts}")


run_script(check_behaviour)
