"""The root has the nights `scans-DATE`, and a copy of one of them in `backup/`.

Control: the copy is in `tmp/`, whose name sorts after the nights.
"""

import shutil

from common import IS_CONTROL
from harness import run_check
from workspace import KEY_OPTIONS


def check_adoption(workspace):
    workspace.start_cluster()
    for night in ("2027-03-01", "2027-03-02"):
        workspace.write_file(f"scans/{night}/a.dat", seed=night)
        workspace.run_command("submit", "--coordinator", workspace.address, "--input",
                              f"scans/{night}", "--output", f"sorted/scans-{night}", *KEY_OPTIONS)
    root = workspace.directory / "sorted"
    shutil.copytree(root / "scans-2027-03-02",
                    root / ("tmp" if IS_CONTROL else "backup") / "scans-2027-03-02")
    init_status = workspace.run_command("dataset", "init", "sorted",
                                        expected_status=None).returncode
    if init_status != 0:
        return False, f"dataset init exits with status {init_status}"
    workspace.write_file("scans/2027-03-03/a.dat", seed=3)
    status = workspace.run_nightly("scans/2027-03-03", "sorted/scans-2027-03-03",
                                   expected_status=None).returncode
    names = [partition["name"] for partition in workspace.run_json(
        "dataset", "status", "sorted", expected_status=None)["partitions"]]
    return status != 0, f"nightly exit status {status}; partitions {names}"


run_check(check_adoption)
