"""Two nights have a file with the same records, and the first night's is corrected in one record.
The second night's file is then withdrawn.

The command exits with 0 and says that the dataset has no records of the file, while 999 of its 1000
records stay. --control has both files in one night, where the withdrawal is refused.
"""

from harness import FORMAT_OPTIONS, make_records, run_script
from workspace import RECORD_SIZE


def check_behaviour(environment, is_control):
    original = make_records("original")
    copy_path = environment.write_file(f"scans/2027-03-0{1 if is_control else 2}/b.dat", original)
    for content in (original, original[:-RECORD_SIZE] + make_records("corrected", 1)):
        environment.write_file("scans/2027-03-01/a.dat", content)
        environment.run_command(
            "dataset", "sync", "--input", "scans/{partition}", "--output", "sorted",
            *FORMAT_OPTIONS, "--workers", 1, "--changed-files", "replace", "--duplicate-files",
            "skip", expected_statuses=[0, 4])
    result = environment.run_command("dataset", "withdraw", "sorted", "--file", copy_path,
                                     "--workers", 1, expected_statuses=[0, 2])
    record_count = environment.read_labels("sorted").get("original", 0)
    return (result.returncode == 0 and record_count > 0,
            f"withdraw exits with {result.returncode} ({result.stderr.strip()[:60]!r}), and the "
            f"dataset has {record_count} of the file's 1000 records")


run_script(check_behaviour)
