"""The input root has a symbolic link `latest` to the newest night, and the template is {partition}.

A late file and a correction of that night are sorted into a partition `latest`. The night keeps the
old records and lacks the new ones, also after the link has moved on. Every sync exits with 0.
--control has no link.
"""

from harness import FORMAT_OPTIONS, make_records, run_script

FIRST, SECOND = "2027-03-01", "2027-03-02"


def check_behaviour(environment, is_control):
    def run_sync(newest_night):
        link_path = environment.directory / "scans/latest"
        if not is_control:
            link_path.unlink(missing_ok=True)
            link_path.symlink_to(newest_night)
        return environment.run_command("dataset", "sync", "--input", "scans/{partition}",
                                       "--output", "sorted", *FORMAT_OPTIONS, "--workers", 1,
                                       "--changed-files", "replace",
                                       expected_statuses=[0, 2, 4]).returncode

    environment.write_file(f"scans/{FIRST}/a.dat", make_records("old"))
    statuses = [run_sync(FIRST)]
    environment.write_file(f"scans/{FIRST}/a.dat", make_records("corrected"))
    environment.write_file(f"scans/{FIRST}/b.dat", make_records("late"))
    statuses.append(run_sync(FIRST))
    environment.write_file(f"scans/{SECOND}/a.dat", make_records("second"))
    statuses.append(run_sync(SECOND))
    if statuses[-1] != 0:
        return is_control, f"the syncs exit with {statuses}"
    labels = environment.read_labels("sorted", "--partition", FIRST, "--strict")
    return (labels != {"corrected": 1000, "late": 1000},
            f"the syncs exit with {statuses}; partition={FIRST} has {labels}, and the dataset has "
            f"{environment.read_labels('sorted')}")


run_script(check_behaviour)
