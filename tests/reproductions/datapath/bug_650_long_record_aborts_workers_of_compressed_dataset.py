"""A record of 1 MB in a gzip file must be sorted or refused, and must not abort a worker.

The trigger is `dataset sync --compression zstd` of several files on workers whose slots have about
7 MiB. The control omits --compression.
"""

import gzip

from common import run_check, write_file
from harness import generate_csv_rows, run_rangesort, sort_csv_rows


def check_long_record(is_control):
    first_rows = generate_csv_rows(20_000, seed=1)
    first_rows.insert(10_000, b"5," + b"x" * 1_000_000 + b"\n")
    second_rows = generate_csv_rows(1_000, seed=2)
    write_file("input/night/a.csv.gz", gzip.compress(b"k,v\n" + b"".join(first_rows), 1))
    write_file("input/night/b.csv", b"k,v\n" + b"".join(second_rows))
    result = run_rangesort(
        "dataset", "sync", "--input", "input/{partition}", "--output", "dataset", "--key", "k:int",
        "--workers", 2, "--memory", "16MiB", "--compression", "none" if is_control else "zstd")
    crash_count = result.diagnostics.count("terminated by signal")
    if crash_count > 0:
        return True, (f"exit_status={result.exit_status} crash_count={crash_count}: "
                      + result.find_line("terminated by signal"))
    if result.exit_status != 0:
        if result.find_line("plan_impossible"):
            return False, "refused: " + result.find_line("plan_impossible")
        return True, f"exit_status={result.exit_status}: {result.find_line('error')}"
    expected = b"k,v\n" + b"".join(sort_csv_rows(first_rows + second_rows))
    is_correct = run_rangesort("read", "dataset").output == expected
    return not is_correct, f"exit_status=0 is_output_correct={is_correct}"


run_check(check_long_record)
