"""Each nightly command has its night's `--expect-records`. One night's file is cut, so that night
is refused. Nobody repairs it before the next night's command.

Control: the file is repaired before the next night's command.
"""

from common import IS_CONTROL
from harness import run_check
from workspace import KEY_OPTIONS

EXPECTED_COUNT = 500


def check_refused_night(workspace):
    def sort_night(night, record_count, expected_status):
        workspace.write_file(f"scans/{night}/depot-1.dat", night, record_count)
        return workspace.run_nightly(f"scans/{night}", f"sorted/{night}", *KEY_OPTIONS,
                                     "--expect-records", EXPECTED_COUNT,
                                     expected_status=expected_status).returncode

    workspace.start_cluster()
    sort_night("2027-03-01", EXPECTED_COUNT, expected_status=0)
    sort_night("2027-03-02", 300, expected_status=2)
    if IS_CONTROL:
        workspace.write_file("scans/2027-03-02/depot-1.dat", "2027-03-02", EXPECTED_COUNT)
    status = sort_night("2027-03-03", EXPECTED_COUNT, expected_status=None)
    arguments = ("sorted", "--partition", "2027-03-02", "--strict")
    if workspace.run_command("read", *arguments, expected_status=None).returncode != 0:
        return False, f"next night's exit status {status}; read --strict refuses 2027-03-02"
    count = len(workspace.read_records(*arguments))
    return (count != EXPECTED_COUNT,
            f"next night's exit status {status}; read --strict of 2027-03-02 returns {count} "
            f"records, and its command had --expect-records {EXPECTED_COUNT}")


run_check(check_refused_night)
