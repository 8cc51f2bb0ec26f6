"""A sort that fits in some scratch must also fit in more.

The trigger is scratch of 2.5 times the size of a CSV file of short rows. The control has 1.9 times.
A failed command is repeated once, as its error advises.
"""

import json
import random

from common import SetupError, run_check, write_file
from harness import run_rangesort, sort_csv_rows


def check_larger_scratch(is_control):
    scratch_factor = 1.9 if is_control else 2.5
    generator = random.Random(1)
    rows = [b"%d,%d\n" % (generator.randrange(100_000), generator.randrange(10))
            for _ in range(4_000_000)]
    content = b"k,v\n" + b"".join(rows)
    write_file("input.csv", content)
    for _ in range(2):
        result = run_rangesort(
            "sort", "--input", "input.csv", "--output", "sorted", "--key", "k:int", "--workers", 1,
            "--memory", "64MiB", "--scratch-limit", int(scratch_factor * len(content)), "--json")
        status = json.loads(result.output)
        if result.exit_status == 0:
            break
        if status["error"]["code"] != "scratch_exhausted":
            raise SetupError(status["error"]["message"])
    else:
        return True, f"scratch_exhausted twice with {scratch_factor} times the input as scratch"
    is_correct = run_rangesort("read", "sorted").output == b"k,v\n" + b"".join(
        sort_csv_rows(rows))
    return not is_correct, (f"sorted with {scratch_factor} times the input as scratch, and runs of "
                            f"{status['shuffle_bytes'] / len(content):.2f} times, "
                            f"is_output_correct={is_correct}")


run_check(check_larger_scratch)
