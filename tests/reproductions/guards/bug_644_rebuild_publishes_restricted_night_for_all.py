"""The rebuild of a restricted night's deleted output, and later outputs, have mode 0755.

Needs root. --control: no output is deleted or rebuilt.
"""

import shutil

from common import IS_CONTROL, require
from harness import OTHER_USER_ID, READER_GROUP_ID, generate_csv, require_root, run_scenario


def check_rebuild(workspace):
    require_root()
    root = workspace.create_directory("sorted", 0o755)
    workspace.run_command("dataset", "init", "sorted", expected_status=0)
    workspace.create_directory("sorted/night", 0o750, group_id=READER_GROUP_ID)

    def deliver_file(name):
        workspace.write_file(f"scans/night/{name}.csv", generate_csv(name))
        workspace.run_sync(expected_status=0)

    def list_readable_outputs():
        return sorted({path.parent.name for path in root.glob("night*/part-*") if
                       workspace.run_program(["cat", path], user_id=OTHER_USER_ID).returncode == 0})

    deliver_file("first")
    deliver_file("late")
    require(not list_readable_outputs(), "the outputs are not restricted")
    if not IS_CONTROL:
        shutil.rmtree(root / "night")
        workspace.run_sync("--rebuild", "night")
    workspace.write_file("scans/night/later.csv", generate_csv("later"))
    workspace.run_sync()
    names = list_readable_outputs()
    return bool(names), f"a user outside the group can read these outputs: {names}"


run_scenario(check_rebuild)
