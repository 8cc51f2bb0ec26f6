"""Each nightly command has `--exclude 'test-*'`. The coordinator is down during one of them, which
exits with status 3, and the next night's command sorts that night.

Control: the coordinator is up, and the command ends with status 3 because there is no worker.
"""

from common import IS_CONTROL
from harness import run_check
from workspace import KEY_OPTIONS, count_common_records, kill_process_tree


def check_excluded_file(workspace):
    def sort_night(night, *options, expected_status):
        workspace.write_file(f"scans/{night}/depot-1.dat", seed=night)
        return workspace.run_nightly(f"scans/{night}", f"sorted/{night}", *KEY_OPTIONS, "--exclude",
                                     "test-*", *options, expected_status=expected_status).returncode

    workspace.environment["RANGESORT_NIGHTLY_ATTEMPTS"] = "1"
    coordinator, worker = workspace.start_cluster()
    sort_night("2027-03-01", expected_status=0)
    kill_process_tree(worker if IS_CONTROL else coordinator)
    test_records = workspace.write_file("scans/2027-03-02/test-scanner.dat", seed="test")
    sort_night("2027-03-02", "--timeout" if IS_CONTROL else "--connect-timeout", "3s",
               expected_status=3)
    if IS_CONTROL:
        workspace.start_worker()
    else:
        workspace.start_coordinator()
    status = sort_night("2027-03-03", expected_status=None)
    count = count_common_records(workspace.read_records("sorted"), test_records)
    return (count > 0, f"next night's exit status {status}; the dataset has {count} of the "
                       f"excluded file's {len(test_records)} records")


run_check(check_excluded_file)
