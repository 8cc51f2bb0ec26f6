"""0.3% of the text ids start with a tab. They sort first, so `--unique` takes the field for binary,
and silently keeps both paddings of an id that follows them closely.

Correct: the job fails, or the output has that id once.
--control has no id with a tab.
"""

from common import upload_file
from harness import run_script


def check_behaviour(workspace, is_control):
    ids = [b"\tX%06d" % index for index in range(0 if is_control else 300)]
    ids += [b"P%06d " % index for index in range(100_000)] + [b"P001000\0"]
    upload_file("in/scans.dat",
                b"".join(value + b"%012d" % index for index, value in enumerate(ids)))
    result = workspace.run_rangesort("sort", "--input", "in", "--output", "out", "--record-size",
                                     20, "--key", "id=0:8", "--unique", "id", "--record-terminator",
                                     "none", "--ranges", 1, "--workers", 1)
    if result.returncode != 0:
        return b"padding" not in result.stderr, f"status={result.returncode}"
    count = len(workspace.require_success("read", "out", "--key", "P001000").stdout) // 20
    return count != 1, f"status=0, and read --key P001000 has record_count={count}"


run_script(check_behaviour)
