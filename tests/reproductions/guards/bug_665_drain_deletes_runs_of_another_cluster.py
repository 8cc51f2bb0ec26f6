"""A drain deletes the runs of another cluster's stopped worker that shares the scratch directory.

--control: no worker is drained.
"""

import json

from common import IS_CONTROL, find_free_port, require, wait_until
from harness import KEY_OPTIONS, generate_csv, run_scenario


def check_drain(workspace):
    def start_worker(name, client_options):
        process = workspace.start_process("worker", "--name", name, "--scratch", "scratch",
                                          "--memory", "32MiB", "--threads", "1", *client_options)
        wait_until(lambda: workspace.list_workers(client_options), f"worker={name}")
        return process

    production, staging = (["--coordinator", f"127.0.0.1:{find_free_port()}"] for _ in range(2))
    for name, (_, address) in (("production", production), ("staging", staging)):
        workspace.start_process("coordinator", "--state", f"state-{name}", "--listen", address)
    production_worker = start_worker("production", production)
    start_worker("staging", staging)
    workspace.write_file("scans/depot.csv", generate_csv("depot", 5000))
    job = ["submit", "--input", "scans", "--output", "sorted", *KEY_OPTIONS, *production]
    workspace.run_command(*job, "--prepare", expected_status=0)
    production_worker.terminate()
    production_worker.wait()
    run_paths = list(workspace.directory.glob("scratch/*/*.run"))
    require(run_paths, "the stopped worker left no run")
    if not IS_CONTROL:
        workspace.run_command("drain", "staging", "--wait", *staging, expected_status=0)
    deleted_count = sum(not path.exists() for path in run_paths)
    start_worker("production", production)
    status = json.loads(workspace.run_command(*job, "--json", expected_status=0).stdout)
    return deleted_count > 0, (f"of run_count={len(run_paths)} of the other cluster, deleted_count="
                               f"{deleted_count}; its job ended with maps={status['maps']}")


run_scenario(check_drain)
