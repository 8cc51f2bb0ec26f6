"""One `dataset tag` under umask 077 makes a shared dataset unusable for all other users.

Needs root. --control: the umask is 022.
"""

from common import IS_CONTROL, require
from harness import OTHER_USER_ID, SERVICE_USER_ID, generate_csv, require_root, run_scenario


def check_tag(workspace):
    require_root()
    workspace.create_directory("sorted", 0o755, SERVICE_USER_ID)
    workspace.write_file("scans/2027-03-01/depot.csv", generate_csv(1))
    workspace.run_sync(user_id=SERVICE_USER_ID, expected_status=0)
    require(workspace.count_rows("sorted", user_id=OTHER_USER_ID) == 200, "the first read failed")
    # As with sudo on a host whose users have this umask.
    tag = workspace.run_command("dataset", "tag", "sorted", "billing",
                                umask=0o022 if IS_CONTROL else 0o077)
    row_count = workspace.count_rows("sorted/2027-03-01", user_id=OTHER_USER_ID)
    workspace.write_file("scans/2027-03-02/depot.csv", generate_csv(2))
    sync = workspace.run_sync(user_id=SERVICE_USER_ID)
    return row_count != 200 or sync.returncode != 0, (
        f"after a tag with exit_status={tag.returncode}, a reader gets row_count={row_count}, and "
        f"the owner's next sync has exit_status={sync.returncode}")


run_scenario(check_tag)
