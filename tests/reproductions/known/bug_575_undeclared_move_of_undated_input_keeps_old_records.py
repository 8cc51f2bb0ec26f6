"""A file moves between two inputs without a placeholder, and is corrected there.

Night 1 has only `old`. During the migration, night 2 is sorted with `old` and `new`. Its file then
moves to `new` and is corrected. The dataset must replace it, or report it as pending. The control
has the same steps with `{partition}` in both inputs.
"""

from common import IS_CONTROL
from harness import run_check
from workspace import count_common_records, make_records, write_records


def check(workspace):
    def get_directory(name, night):
        return workspace.directory / name / (night if IS_CONTROL else "")

    def sync_inputs(*names, expected_status=0):
        suffix = "/{partition}" if IS_CONTROL else ""
        return workspace.sync_dataset(
            "--input", "scans/{partition}", *(name + suffix for name in names),
            "--changed-files", "replace", expected_status=expected_status)

    first_night, second_night = "2027-03-01", "2027-03-02"
    original, corrected = make_records(1), make_records(2)
    write_records(workspace.directory / "scans" / first_night / "main.dat", make_records(3))
    write_records(get_directory("old", first_night) / "first.dat", make_records(4))
    sync_inputs("old")

    old_path = get_directory("old", second_night) / "a.dat"
    new_path = get_directory("new", second_night) / "a.dat"
    write_records(workspace.directory / "scans" / second_night / "main.dat", make_records(5))
    write_records(old_path, original)
    write_records(new_path.with_name("b.dat"), make_records(6))
    sync_inputs("old", "new")

    old_path.rename(new_path)
    write_records(new_path, corrected)
    result = sync_inputs("old", "new", expected_status=None)
    records = workspace.read_records("sorted")
    original_count = count_common_records(records, original)
    corrected_count = count_common_records(records, corrected)
    return result.returncode == 0 and (original_count > 0 or corrected_count == 0), (
        f"exit_status={result.returncode} original_record_count={original_count} "
        f"corrected_record_count={corrected_count}")


run_check(check)
