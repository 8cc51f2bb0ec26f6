"""`--unique` takes two of many random binary ids for one text with two paddings, and fails.

Correct: one record for each distinct id.
--control leaves out the id that ends with 0x20.
"""

import random
import re

from common import upload_file
from harness import run_script


def check_behaviour(workspace, is_control):
    generator = random.Random(1)
    # A million random ids of 4 bytes have such a pair about every second time.
    ids = {generator.randbytes(4) for _ in range(1000)} | {b"\x9c\xe1\x47\x00"}
    if not is_control:
        ids.add(b"\x9c\xe1\x47\x20")
    records = [value + generator.randbytes(12) for value in sorted(ids)]
    upload_file("in/scans.dat", b"".join(generator.sample(records, len(records))))
    result = workspace.run_rangesort("sort", "--input", "in", "--output", "out", "--record-size",
                                     16, "--key", "id=0:4", "--unique", "id", "--workers", 1)
    if result.returncode != 0:
        error = re.search(r"--unique: .*", result.stderr.decode())
        return True, f"status={result.returncode}: {error[0]}"
    has_all_ids = workspace.require_success("read", "out").stdout == b"".join(records)
    return not has_all_ids, f"status=0 has_all_ids={has_all_ids}"


run_script(check_behaviour)
