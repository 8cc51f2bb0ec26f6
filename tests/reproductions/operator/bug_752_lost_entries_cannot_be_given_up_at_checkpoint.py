"""The newest log entries, which are only tags, are lost. Their receipts are deleted to give them
up, as dataset-log.md says. One of them is entry 100, which has a checkpoint.

Control: only entries after 100 are lost.
"""

from common import IS_CONTROL
from harness import run_check
from workspace import KEY_OPTIONS

FIRST_LOST_VERSION = 101 if IS_CONTROL else 99


def check_read(workspace):
    workspace.write_file("scans/2027-03-01/a.dat", seed=1)
    workspace.run_command("dataset", "sync", "--input", "scans/{date}", "--output", "sorted",
                          "--workers", 1, *KEY_OPTIONS)
    for index in range(100):
        workspace.run_command("dataset", "tag", "sorted", f"tag-{index}")
    for name in ("log", "receipts"):
        for path in (workspace.directory / "sorted/_dataset" / name).iterdir():
            if int(path.stem) >= FIRST_LOST_VERSION:
                path.unlink()
    result = workspace.run_command("read", "sorted", expected_status=None)
    cause = result.stderr.strip().rpartition("/")[2]
    return (result.returncode != 0 and "checkpoint" not in result.stderr,
            f"read exit status {result.returncode} {cause}")


run_check(check_read)
