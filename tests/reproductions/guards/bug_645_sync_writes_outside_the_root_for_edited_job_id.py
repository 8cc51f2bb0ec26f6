"""The `job_id` of an adopted manifest is used as a path, so a sync creates a file outside the root.

A manifest of release 1.0 has no checksum. --control: it is not edited.
"""

import os
import re

from common import IS_CONTROL, get_release, require
from harness import WORKER_OPTIONS, run_scenario


def check_sync(workspace):
    other_directory = workspace.create_directory("other", 0o755)
    for seed in (1, 2):
        workspace.run_command("generate", "--output", f"scans/night-{seed}", "--size", "100KB",
                              "--seed", seed, expected_status=0)
    result = workspace.run_program([get_release("1.0"), "sort", "--input", "scans/night-1",
                                    "--output", "sorted/night-1", "--key", "0:20", "--workers", 1])
    require(result.returncode == 0, f"release 1.0 failed: {result.stderr[-300:]}")
    manifest_path = workspace.directory / "sorted/night-1/_manifest.json"
    if not IS_CONTROL:
        manifest_path.write_text(re.sub(r'"job_id": "\w+"', '"job_id": "../../../other/file"',
                                        manifest_path.read_text()))
    workspace.run_command("dataset", "init", "sorted")
    sync = workspace.run_command("dataset", "sync", "--input", "scans/{partition}", "--output",
                                 "sorted", "--key", "0:20", *WORKER_OPTIONS)
    names = os.listdir(other_directory)
    return bool(names), f"a sync with exit_status={sync.returncode} created outside: {names}"


run_scenario(check_sync)
