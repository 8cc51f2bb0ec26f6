"""After a storage error, a repeated local sync is refused for 10 minutes by its own transaction.

One fsync of `_dataset/log` fails, after the link of the entry `begin`. The command exits with 3 and
deletes its temporary cluster's state, so the repeat takes the transaction for another cluster's.
The control fails the link instead, so that no transaction begins.
"""

from common import IS_CONTROL, SetupError, get_last_line
from workspace import make_records, run_check, write_records


def check_repeated_sync(workspace):
    write_records(workspace.directory / "scans/2027-01-01/a.dat", make_records(1))
    workspace.sync_dataset("sorted")
    write_records(workspace.directory / "scans/2027-01-02/a.dat", make_records(2))

    log_path = workspace.directory / "sorted/_dataset/log"
    entry_path = log_path / f"{len(list(log_path.glob('*.json'))):020}.json"
    path, system_call = (entry_path, "link") if IS_CONTROL else (log_path, "fsync")
    # Without -f, only the command's main thread has the fault.
    prefix = workspace.make_fault_prefix([path], system_call, "error=EIO:when=1")
    prefix.remove("-f")
    first = workspace.sync_dataset("sorted", expected_status=None, prefix=prefix)
    if "INJECTED" not in workspace.trace_path.read_text():
        raise SetupError("no fault was injected")

    second = workspace.sync_dataset("sorted", expected_status=None)
    is_complete = second.returncode == 0 and len(workspace.read_records("sorted")) == 1000
    cause = next((line for line in second.stderr.splitlines() if "cluster_id=" in line),
                 get_last_line(second.stderr))
    return not is_complete, (
        f"exit_status={first.returncode}, and then without a fault "
        f"exit_status={second.returncode}{'' if is_complete else ': ' + cause}")


run_check(check_repeated_sync)
