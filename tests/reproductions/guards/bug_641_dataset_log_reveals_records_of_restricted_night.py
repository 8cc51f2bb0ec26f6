"""Any local user reads records of a restricted night in the dataset's log, even after its vacuum.

Needs root. --control: the input has no malformed record.
"""

from common import IS_CONTROL, require
from harness import OTHER_USER_ID, READER_GROUP_ID, generate_csv, require_root, run_scenario

ACCOUNT = "A111122223333"


def check_dataset_log(workspace):
    require_root()
    workspace.create_directory("scans", 0o700)
    workspace.write_file("scans/2027-03-01/a.csv", generate_csv("a"))
    workspace.write_file("scans/2027-03-01/b.csv", generate_csv("b") + (
        f"7,R1,{ACCOUNT}\n" if IS_CONTROL else f"7,R1, Depot 4,{ACCOUNT}\n"))
    workspace.create_directory("sorted", 0o755)
    workspace.run_command("dataset", "init", "sorted", expected_status=0)
    workspace.create_directory("sorted/2027-03-01", 0o750, group_id=READER_GROUP_ID)
    workspace.run_sync("--max-bad-files", "10", expected_status=0 if IS_CONTROL else 4)
    require(workspace.count_rows("sorted/2027-03-01", user_id=OTHER_USER_ID) is None,
            "the other user can read the restricted output")
    listing = workspace.run_command("dataset", "files", "sorted", user_id=OTHER_USER_ID)
    workspace.run_command("dataset", "expire", "sorted", "--partition", "2027-03-01",
                          expected_status=0)
    workspace.run_command("dataset", "vacuum", "sorted", "--retention", "0s", expected_status=0)
    paths = workspace.run_program(["grep", "-rls", ACCOUNT, "sorted"],
                                  user_id=OTHER_USER_ID).stdout.split()
    is_listed = ACCOUNT in listing.stdout
    return is_listed or bool(paths), (
        f"for a user without access to input or output, `dataset files` shows the record: "
        f"{is_listed}; after expire and vacuum, file_count={len(paths)} readable files hold it")


run_scenario(check_dataset_log)
