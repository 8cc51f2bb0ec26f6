"""After DataLossError, the same reader ends as if it were complete. Needs pyarrow.

The control opens a new reader for the second attempt.
"""

from pathlib import Path

import rangesort
from common import IS_CONTROL, SetupError, upload_file
from harness import FIXED_OPTIONS, LOCAL_OPTIONS, make_records, run_check, run_program


def check_behaviour():
    upload_file("in.dat", make_records("scan", 200000))
    run_program("sort", "--input", "in.dat", "--output", "out", "--ranges", 1, *FIXED_OPTIONS,
                *LOCAL_OPTIONS)
    path = next(Path("out").glob("part-*"))
    content = bytearray(path.read_bytes())
    content[-50] ^= 1
    upload_file(path, content)
    output = rangesort.SortedOutput("out")
    reader, results = output.read_batches(), []
    for _ in range(2):
        try:
            results.append((output.read_batches() if IS_CONTROL else reader).read_all().num_rows)
        except Exception as error:
            results.append(type(error).__name__)
    if results[0] != "DataLossError":
        raise SetupError(f"results={results}")
    return isinstance(results[1], int), f"two calls of read_all() on 200000 records gave {results}"


run_check(check_behaviour)
