"""A night's directory is copied to NIGHT.bak before a file in it is corrected.

`sort --input scans` refuses that name as a backup copy. The template {partition} sorts it as a
partition, so the dataset has the old and the new records, with exit status 0.
--control makes the backup outside the input.
"""

import shutil

from harness import FORMAT_OPTIONS, make_records, run_script


def check_behaviour(environment, is_control):
    def run_sync(expected_statuses):
        return environment.run_command("dataset", "sync", "--input", "scans/{partition}",
                                       "--output", "sorted", *FORMAT_OPTIONS, "--workers", 1,
                                       "--changed-files", "replace",
                                       expected_statuses=expected_statuses).returncode

    path = environment.write_file("scans/2027-03-01/depot.dat", make_records("old"))
    run_sync([0])
    backup_directory = environment.directory / ("backup" if is_control else "scans/2027-03-01.bak")
    shutil.copytree(path.parent, backup_directory)
    environment.write_file(path, make_records("corrected"))
    status = run_sync([0, 2, 4])
    labels = environment.read_labels("sorted")
    return len(labels) > 1, f"sync exits with {status}, and the dataset has {labels}"


run_script(check_behaviour)
