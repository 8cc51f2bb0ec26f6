"""`read_batches` must give one row for each record.

The input is a CSV file of one column whose lines end with CR CR LF, as Python's csv module writes
them on Windows without newline="". Needs pyarrow. The control ends lines with CR LF.
"""

import rangesort
from common import IS_CONTROL, SetupError
from harness import run_main, sort_input


def check(directory, stack):
    terminator = b"\r\n" if IS_CONTROL else b"\r\r\n"
    (directory / "a.csv").write_bytes(
        b"".join(value + terminator for value in [b"parcel_id", b"C3", b"A1", b"B2"]))
    result = sort_input(directory / "a.csv", directory / "sorted", "--key", "parcel_id",
                        check=IS_CONTROL)
    if result.returncode != 0:
        if b"CR" not in result.stderr:
            raise SetupError(result.stderr)
        return False, "the job refuses the terminator"
    output = rangesort.SortedOutput(directory / "sorted")
    record_count = len(list(output.read_records()))
    values = output.read_batches().read_all()["parcel_id"].to_pylist()
    return values != ["A1", "B2", "C3"], f"record_count={record_count} gives rows={values}"


run_main(check)
