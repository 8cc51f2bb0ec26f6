"""`dataset init` adopts the nights and one other output, `claims`, whose name sorts after a date.

Control: the root has only the nights.
"""

from common import IS_CONTROL
from harness import run_check
from workspace import KEY_OPTIONS, count_common_records


def check_new_nights(workspace):
    workspace.start_cluster()
    options = ("--coordinator", workspace.address, *KEY_OPTIONS)
    outputs = {"scans/2027-03-01": "sorted/2027-03-01"}
    if not IS_CONTROL:
        outputs["claims"] = "sorted/claims"
    for input_url, output_url in outputs.items():
        workspace.write_file(f"{input_url}/a.dat", seed=input_url)
        workspace.run_command("submit", "--input", input_url, "--output", output_url, *options)
    workspace.run_command("dataset", "init", "sorted")
    records, statuses = [], []
    for night in ("2027-03-02", "2027-03-03"):
        records += workspace.write_file(f"scans/{night}/a.dat", seed=night)
        statuses.append(workspace.run_command(
            "dataset", "sync", "--input", "scans/{date}", "--output", "sorted/{date}", *options,
            expected_status=None).returncode)
    count = count_common_records(workspace.read_records("sorted"), records)
    return (count < len(records),
            f"sync exit statuses {statuses}; the dataset has {count} of the {len(records)} records "
            "of the nights that arrived after the adoption")


run_check(check_new_nights)
