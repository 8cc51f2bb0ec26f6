"""A job must finish with 1.5 times its input as scratch, since the manual asks for 1.02 times.

The trigger is CSV input, sorted by a descending UUID. The control sorts the same file by the same
bytes as records of fixed width.
"""

# state: fixed

import json
import random
import uuid

from common import SetupError, run_check, write_file
from harness import run_rangesort

SCRATCH_FACTOR = 1.5


def check_scratch_size(is_control):
    generator = random.Random(1)
    rows = [b"%s,%03d\n" % (str(uuid.UUID(int=generator.getrandbits(128))).encode(), index % 1000)
            for index in range(1_000_000)]
    content = b"".join(rows)
    write_file("input.csv", content)
    options = (["--record-size", 41, "--key", "0:36:desc"] if is_control
               else ["--no-header", "--key", "1:desc"])
    result = run_rangesort(
        "sort", "--input", "input.csv", "--output", "sorted", *options, "--workers", 1, "--memory",
        "64MiB", "--scratch-limit", int(SCRATCH_FACTOR * len(content)), "--json")
    status = json.loads(result.output)
    if result.exit_status != 0:
        if status["error"]["code"] != "scratch_exhausted":
            raise SetupError(status["error"]["message"])
        return True, f"scratch_exhausted with {SCRATCH_FACTOR} times the input as scratch"
    is_correct = run_rangesort("read", "sorted").output == b"".join(
        sorted(rows, reverse=True))
    return not is_correct, (f"sorted with runs of {status['shuffle_bytes'] / len(content):.2f} "
                            f"times the input, is_output_correct={is_correct}")


run_check(check_scratch_size)
