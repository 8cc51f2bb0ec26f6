"""Two series with different keys share a root, and their first nights overlap in time.

The series `by-time` sorts the scans of `by-parcel` and the claims. The first commands are submitted
before a worker starts, which stands for a first job that takes longer than the gap between two
timers. Later nights run one command after the other.

Control: the second command of the first night starts after the first has ended.
"""

from common import IS_CONTROL, TIMEOUT_SECONDS, SetupError, wait_until
from harness import run_check
from workspace import count_common_records

NIGHTS = ("2027-03-01", "2027-03-02", "2027-03-03")


def make_commands(workspace, night):
    return [workspace.make_nightly_arguments(f"scans/{night}", f"sorted/by-parcel-{night}",
                                             "--key", "0:10"),
            workspace.make_nightly_arguments(f"scans/{night}", f"sorted/by-time-{night}",
                                             "--key", "20:8", f"--input=claims/{night}")]


def count_jobs(workspace):
    return len(workspace.run_json("status", "--coordinator", workspace.address)["jobs"])


def sort_first_night(workspace):
    """Returns the exit status of the command of `by-time`."""
    processes = []
    for index, command in enumerate(make_commands(workspace, NIGHTS[0])):
        processes.append(workspace.start_process(f"nightly-{index}", *command))
        wait_until(lambda: count_jobs(workspace) > index or processes[-1].poll() is not None,
                   "the job is accepted")
        if index == (0 if IS_CONTROL else 1):
            workspace.start_worker()
            if processes[0].wait(TIMEOUT_SECONDS) != 0:
                raise SetupError(workspace.read_log("nightly-0"))
    return processes[1].wait(TIMEOUT_SECONDS)


def check_second_series(workspace):
    workspace.start_coordinator()
    results = []
    for night in NIGHTS:
        records = (workspace.write_file(f"scans/{night}/depot-1.dat", seed=f"scans {night}")
                   + workspace.write_file(f"claims/{night}/office.dat", seed=f"claims {night}"))
        if night == NIGHTS[0]:
            status = sort_first_night(workspace)
        else:
            status = [workspace.run_command(*command, expected_status=None).returncode
                      for command in make_commands(workspace, night)][1]
        if status == 0:
            held_records = workspace.read_records("sorted", "--partition", f"by-time-{night}")
            results.append((night, count_common_records(held_records, records), len(records)))
    return (any(count < expected_count for _, count, expected_count in results),
            "by-time nights with exit status 0: "
            + ", ".join(f"{night} has {count} of {expected_count} records"
                        for night, count, expected_count in results))


run_check(check_second_series)
