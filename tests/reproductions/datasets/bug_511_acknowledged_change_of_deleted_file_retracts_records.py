"""The last file that holds a source of another partition is overwritten by mistake. The operator
deletes that file and acknowledges its entry, so that the records stay.

A later sync with --changed-files replace, which finds no changed file, retracts those records and
exits with 0. --control deletes the file without the overwrite.
"""

from harness import FORMAT_OPTIONS, make_records, run_script


def check_behaviour(environment, is_control):
    def run_sync(*options, expected_statuses=(0,)):
        return environment.run_command("dataset", "sync", "--input", "scans/{partition}",
                                       "--output", "sorted", *FORMAT_OPTIONS, "--workers", 1,
                                       *options, expected_statuses=expected_statuses).returncode

    # The second night's file was first delivered to the first night, which then gets its own.
    environment.write_file("scans/2027-03-01/a.dat", make_records("second"))
    path = environment.write_file("scans/2027-03-02/a.dat", make_records("second"))
    run_sync()
    first_path = environment.write_file("scans/2027-03-01/a.dat", make_records("first"))
    run_sync("--changed-files", "replace", "--allow-overlap", first_path)  # It keeps both contents.
    if not is_control:
        environment.write_file(path, make_records("mistake"))
        run_sync(expected_statuses=[4])
    path.unlink()
    if not is_control:
        environment.run_command("dataset", "acknowledge", "sorted", "--file", path,
                                expected_statuses=[0])
    run_sync()
    earlier_labels = environment.read_labels("sorted", "--strict")
    status = run_sync("--changed-files", "replace", expected_statuses=(0, 4))
    labels = environment.read_labels("sorted")
    return (labels != earlier_labels,
            f"a sync without a changed file exits with {status}; the dataset had {earlier_labels}, "
            f"and has {labels}")


run_script(check_behaviour)
