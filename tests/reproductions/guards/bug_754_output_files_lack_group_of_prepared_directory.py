"""Under umask 027, the group of a prepared output directory cannot read the output's files.

Needs root. --control: the umask is 022.
"""

from common import IS_CONTROL
from harness import (KEY_OPTIONS, OTHER_USER_ID, READER_GROUP_ID, WORKER_OPTIONS, generate_csv,
                     require_root, run_scenario)


def check_output_files(workspace):
    require_root()
    workspace.write_file("scans/depot.csv", generate_csv("depot"))
    output = workspace.create_directory("sorted", 0o750, group_id=READER_GROUP_ID)
    workspace.run_command("sort", "--input", "scans", "--output", "sorted", *KEY_OPTIONS,
                          *WORKER_OPTIONS, umask=0o022 if IS_CONTROL else 0o027, expected_status=0)
    row_count = workspace.count_rows("sorted", user_id=OTHER_USER_ID, group_ids=[READER_GROUP_ID])
    attributes = (output / "part-00000.csv").stat()
    return row_count != 200, (
        f"a member of group={READER_GROUP_ID} reads row_count={row_count}; the range file has "
        f"group={attributes.st_gid} mode={attributes.st_mode & 0o777:04o}")


run_scenario(check_output_files)
