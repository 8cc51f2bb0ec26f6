"""`dataset status` advises a command in which an input directory's name is shell syntax.

The advice is only split into words here, and not run. --control: the name has only letters.
"""

import json
import re
import shlex
import shutil

from common import IS_CONTROL
from harness import generate_csv, run_scenario


def check_advice(workspace):
    name = "north" if IS_CONTROL else "north; echo unquoted"
    workspace.write_file(f"scans/{name}/depot.csv", generate_csv(name))
    if workspace.run_sync().returncode != 0:
        return False, "the name is refused"
    shutil.rmtree(workspace.directory / "sorted" / name)
    status = json.loads(workspace.run_command("dataset", "status", "sorted", "--json").stdout)
    problems = " ".join(status["partitions"][0]["problems"])
    commands = [command for command in re.findall("`([^`]*)`", problems) if "north" in command]
    has_bug = any(name not in shlex.split(command) for command in commands)
    return has_bug, f"the advised commands are {commands}"


run_scenario(check_advice)
