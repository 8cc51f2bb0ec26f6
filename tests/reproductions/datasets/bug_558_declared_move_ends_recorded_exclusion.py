"""A file is left out of a night by its path in --exclude, and the input is later moved.

After `dataset move-input`, the next sync sorts the excluded file as a late file, with exit status
0. --control leaves the input where it is.
"""

from harness import FORMAT_OPTIONS, make_records, run_script


def check_behaviour(environment, is_control):
    def run_sync(directory, *options, expected_statuses=(0,)):
        return environment.run_command(
            "dataset", "sync", "--input", f"{directory}/{{partition}}", "--output", "sorted",
            *FORMAT_OPTIONS, "--workers", 1, *options, expected_statuses=expected_statuses)

    environment.write_file("scans/2027-03-01/depot.dat", make_records("depot"))
    excluded_path = environment.write_file("scans/2027-03-01/test.dat", make_records("excluded"))
    run_sync("scans", "--exclude", excluded_path)
    run_sync("scans")
    directory = "scans"
    if not is_control:
        directory = "moved"
        (environment.directory / "scans").rename(environment.directory / directory)
        environment.run_command("dataset", "move-input", "sorted", "--from", "scans", "--to",
                                directory, expected_statuses=[0])
    status = run_sync(directory, expected_statuses=(0, 2, 4)).returncode
    labels = environment.read_labels("sorted")
    return "excluded" in labels, f"sync exits with {status}, and the dataset has {labels}"


run_script(check_behaviour)
