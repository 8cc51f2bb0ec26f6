"""A sorted file is truncated to 0 bytes, which is pending as `changed`. The night's output is then
deleted and rebuilt, with --changed-files refuse.

The rebuild retracts the file's records, ends the entry and exits with 0, and `read --strict`
passes. --control deletes the file instead of truncating it, for which the rebuild is refused.
"""

import shutil

from harness import FORMAT_OPTIONS, count_labels, make_records, run_script

NIGHT = "2027-03-01"


def check_behaviour(environment, is_control):
    def run_sync(*options, expected_statuses):
        return environment.run_command("dataset", "sync", "--input", "scans/{partition}",
                                       "--output", "sorted", *FORMAT_OPTIONS, "--workers", 1,
                                       "--changed-files", "refuse", *options,
                                       expected_statuses=expected_statuses).returncode

    path = environment.write_file(f"scans/{NIGHT}/a.dat", make_records("a"))
    environment.write_file(f"scans/{NIGHT}/b.dat", make_records("b"))
    run_sync(expected_statuses=[0])
    if is_control:
        path.unlink()
    else:
        environment.write_file(path, b"")
        run_sync(expected_statuses=[4])
    shutil.rmtree(environment.directory / "sorted" / NIGHT)
    status = run_sync("--rebuild", NIGHT, expected_statuses=[0, 1, 2, 4])
    result = environment.run_command("read", "sorted", "--strict")
    labels = count_labels(result.stdout)
    return status == 0 and result.returncode == 0 and "a" not in labels, (
        f"the rebuild exits with {status}, and read --strict with {result.returncode}: {labels}")


run_script(check_behaviour)
