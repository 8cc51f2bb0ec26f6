"""A job must finish with 1.5 times its input as scratch, since the manual asks for 1.02 times.

The trigger is CSV input whose records have over 1 KiB, most of it a random, descending key. In the
control the key ascends, so that LZ4 finds it in the record.
"""

import base64
import json
import random

from common import SetupError, run_check, write_file
from harness import run_rangesort

SCRATCH_FACTOR = 1.5


def check_scratch_size(is_control):
    generator = random.Random(1)
    rows = [b"%s,%03d\n" % (base64.b64encode(generator.randbytes(900)), index % 1000)
            for index in range(30_000)]
    content = b"".join(rows)
    write_file("input.csv", content)
    result = run_rangesort(
        "sort", "--input", "input.csv", "--output", "sorted", "--no-header", "--key",
        "1" if is_control else "1:desc", "--workers", 1, "--memory", "64MiB", "--scratch-limit",
        int(SCRATCH_FACTOR * len(content)), "--json")
    status = json.loads(result.output)
    if result.exit_status != 0:
        if status["error"]["code"] != "scratch_exhausted":
            raise SetupError(status["error"]["message"])
        return True, f"scratch_exhausted with {SCRATCH_FACTOR} times the input as scratch"
    is_correct = run_rangesort("read", "sorted").output == b"".join(
        sorted(rows, reverse=not is_control))
    return not is_correct, (f"sorted with runs of {status['shuffle_bytes'] / len(content):.2f} "
                            f"times the input, is_output_correct={is_correct}")


run_check(check_scratch_size)
