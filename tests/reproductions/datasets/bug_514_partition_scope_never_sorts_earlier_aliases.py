"""Each night has a full copy, and --identity-scope partition is first given after the second night.

That night stays without the files that it shares with the first, with exit status 0, also after its
output is deleted and rebuilt. --control gives the setting from the start.
"""

import shutil

from harness import FORMAT_OPTIONS, make_records, run_script

FIRST, SECOND = "2027-03-01", "2027-03-02"


def check_behaviour(environment, is_control):
    def run_sync(scope, *options):
        return environment.run_command("dataset", "sync", "--input", "scans/{partition}",
                                       "--output", "sorted", *FORMAT_OPTIONS, "--workers", 1,
                                       "--identity-scope", scope, *options,
                                       expected_statuses=[0, 2, 4]).returncode

    for night in (FIRST, SECOND):
        environment.write_file(f"scans/{night}/a.dat", make_records("shared"))
        environment.write_file(f"scans/{night}/b.dat", make_records(night))
    run_sync("partition" if is_control else "dataset")
    statuses = [run_sync("partition")]
    if statuses != [0]:
        return is_control, f"sync with the new scope exits with {statuses[0]}"
    shutil.rmtree(environment.directory / "sorted" / SECOND)
    statuses.append(run_sync("partition", "--rebuild", SECOND))
    labels = environment.read_labels("sorted", "--partition", SECOND)
    return (statuses == [0, 0] and "shared" not in labels,
            f"the sync and the rebuild exit with {statuses}, and partition={SECOND} has {labels}")


run_script(check_behaviour)
