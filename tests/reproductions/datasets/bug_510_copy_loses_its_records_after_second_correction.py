"""Two nights have a file with the same records. The first night's file is corrected in one record,
and later replaced by unrelated records. The second night's file is never touched.

The dataset then has none of its records, although every sync exits with 0.
--control leaves out the small correction.
"""

from harness import FORMAT_OPTIONS, make_records, run_script
from workspace import RECORD_SIZE


def check_behaviour(environment, is_control):
    original = make_records("original")
    environment.write_file("scans/2027-03-02/b.dat", original)
    corrected = [] if is_control else [original[:-RECORD_SIZE] + make_records("corrected", 1)]
    for content in [original, *corrected, make_records("unrelated")]:
        environment.write_file("scans/2027-03-01/a.dat", content)
        result = environment.run_command(
            "dataset", "sync", "--input", "scans/{partition}", "--output", "sorted",
            *FORMAT_OPTIONS, "--workers", 1, "--changed-files", "replace", expected_statuses=[0, 4])
    labels = environment.read_labels("sorted")
    return (result.returncode == 0 and labels.get("original", 0) < 999,
            f"the last sync exits with {result.returncode}; b.dat has 1000 records labelled "
            f"original, and the dataset has {labels}")


run_script(check_behaviour)
