"""Bug 886: a tenth of the text ids end in a tab before their padding. `--unique` takes the field
for binary, and silently keeps both paddings of another id.

Correct: the job fails, or the output has that id once. The control has no id with a tab.
"""

from common import IS_CONTROL, upload_file
from harness import LOCAL_OPTIONS, run_check, run_program


def check_behaviour():
    ids = [b"P%06d%s    " % (index, b"\t" if index % 10 == 1 and not IS_CONTROL else b" ")
           for index in range(2000)] + [b"P001000\0\0\0\0\0"]
    upload_file("in/scans.dat",
                b"".join(value + b"%08d" % index for index, value in enumerate(ids)))
    result = run_program("sort", "--input", "in", "--output", "out", "--record-size", 20, "--key",
                         "id=0:12", "--unique", "id", "--record-terminator", "none", "--ranges", 1,
                         *LOCAL_OPTIONS, statuses=None)
    if result.returncode != 0:
        return "padding" not in result.stderr, f"status={result.returncode}"
    count = len(run_program("read", "out", "--key", "P001000").stdout) // 20
    return count != 1, f"status=0, and read --key P001000 has record_count={count}"


run_check(check_behaviour)
