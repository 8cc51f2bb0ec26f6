"""A partition's input directory is renamed, and the move is declared. A file in it is then
corrected.

The sync exits with 0, and the dataset has both the old and the new records.
--control moves the directory that holds the partitions, so that the partition's name stays.
"""

from harness import FORMAT_OPTIONS, make_records, run_script


def check_behaviour(environment, is_control):
    def run_sync(directory, *options, expected_statuses=(0,)):
        return environment.run_command("dataset", "sync", "--input", f"{directory}/{{partition}}",
                                       "--output", "sorted", *FORMAT_OPTIONS, "--workers", 1,
                                       *options, expected_statuses=expected_statuses).returncode

    environment.write_file("scans/nort/depot.dat", make_records("old"))
    run_sync("scans")
    old_path, new_path = ("scans", "moved") if is_control else ("scans/nort", "scans/north")
    root, partition_path = ("moved", "moved/nort") if is_control else ("scans", new_path)
    (environment.directory / old_path).rename(environment.directory / new_path)
    declaration = environment.run_command("dataset", "move-input", "sorted", "--from", old_path,
                                          "--to", new_path, expected_statuses=[0, 2])
    if declaration.returncode == 2:
        return is_control, "move-input refuses the declaration"
    run_sync(root, expected_statuses=(0, 4))
    environment.write_file(f"{partition_path}/depot.dat", make_records("corrected"))
    status = run_sync(root, "--changed-files", "replace", expected_statuses=(0, 2, 4))
    labels = environment.read_labels("sorted")
    return (len(labels) > 1 or (status == 0 and labels != {"corrected": 1000}),
            f"sync --changed-files replace exits with {status}, and the dataset has {labels}")


run_script(check_behaviour)
