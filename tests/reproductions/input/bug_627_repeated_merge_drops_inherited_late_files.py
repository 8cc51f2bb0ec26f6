"""Repeating the `sort` of a merge reports no late file, although its manifest has an inherited one.

Control: the first run's report is checked, without a repeat.
"""

import json

from common import require, upload_file
from harness import KEY, create_records, list_names, run_script


def check_repeated_merge(environment, is_control):
    environment.start_coordinator()
    upload_file("night/a.dat", create_records(1000, 1))
    status, job = environment.run_json("submit", "--input", "night", "--output", "first", "--key",
                                       KEY, "--detach")
    require(status == 0, f"submit has status={status}")
    upload_file("night/late.dat", create_records(1000, 2))
    environment.start_worker()
    _, job = environment.run_json("wait", job["job_id"])
    require(list_names(job.get("late_files")) == ["late.dat"], "the first output has no late file")

    upload_file("other/c.dat", create_records(1000, 3))
    for _ in range(1 if is_control else 2):
        status, job = environment.run_sort("--input", "first", "other", "--output", "merged",
                                           "--key", KEY)
        require(status == 0, f"the merge has status={status}")
    with open("merged/_manifest.json") as file:
        expected_names = list_names(json.load(file)["late_files"])
    require(expected_names == ["late.dat"], "the merge has not inherited the late file")
    late_names = list_names(job["late_files"])
    return (late_names != expected_names,
            f"status=0 with late_files={late_names}; the manifest has late_files={expected_names}")


run_script(check_repeated_merge)
