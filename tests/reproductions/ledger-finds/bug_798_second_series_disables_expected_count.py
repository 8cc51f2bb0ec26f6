"""A night is committed despite a wrong --expect-records, if the template also matches a second
series.

--control: there is no second series.
"""

from common import IS_CONTROL
from harness import run_check
from workspace import RECORD_SIZE, make_records


def check_count(workspace):
    def run_sync(output, *options):
        return workspace.run_command("dataset", "sync", "--input", "in/{partition}", "--output",
                                     output, "--key", "0:10", "--workers", "1", *options,
                                     expected_status=None).returncode

    workspace.write_file("depot.dat", make_records(1, 500))
    if run_sync("out/{partition}"):
        raise RuntimeError("the first sync failed")
    if not IS_CONTROL:
        run_sync("out/audit-{partition}")
    workspace.write_file("depot.dat", make_records(2, 500), "2027-03-02")
    exit_status = run_sync("out/{partition}", "--expect-records", "1000")
    read = workspace.run_command("read", "out", "--partition", "2027-03-02", expected_status=None)
    record_count = len(read.stdout) // RECORD_SIZE
    return exit_status == 0 or record_count > 0, (
        f"exit_status={exit_status}, record_count={record_count}, expected a refusal")


run_check(check_count)
