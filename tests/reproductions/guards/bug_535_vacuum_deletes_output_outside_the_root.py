"""`dataset init` adopts a link to an output outside the root, and `vacuum` empties that output.

--control: the root has no link.
"""

from common import IS_CONTROL, require
from harness import KEY_OPTIONS, WORKER_OPTIONS, generate_csv, run_scenario


def check_linked_output(workspace):
    for name, output in (("2027-03-01", "sorted/2027-03-01"), ("2027-01", "archive/2027-01")):
        workspace.write_file(f"scans/{name}/depot.csv", generate_csv(name))
        workspace.run_command("sort", "--input", f"scans/{name}", "--output", output, *KEY_OPTIONS,
                              *WORKER_OPTIONS, expected_status=0)
    if not IS_CONTROL:
        (workspace.directory / "sorted/2027-01").symlink_to("../archive/2027-01")
    require(workspace.count_rows("archive/2027-01") == 200, "the archived output is unreadable")
    workspace.run_command("dataset", "init", "sorted")
    root_row_count = workspace.count_rows("sorted")
    workspace.run_command("dataset", "expire", "sorted", "--partition", "2027-*")
    vacuum = workspace.run_command("dataset", "vacuum", "sorted", "--retention", "0s")
    row_count = workspace.count_rows("archive/2027-01")
    file_count = len(list((workspace.directory / "archive/2027-01").iterdir()))
    return row_count != 200, (
        f"after init the root had row_count={root_row_count}; after vacuum with exit_status="
        f"{vacuum.returncode}, archive/2027-01 has file_count={file_count} row_count={row_count}")


run_scenario(check_linked_output)
