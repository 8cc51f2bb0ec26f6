"""Records below a twentieth of --memory must be sorted.

The trigger is `dataset sync --compression zstd` of several files. The control omits --compression.
"""

import gzip

from common import run_check, write_file
from harness import MEBIBYTE, generate_csv_rows, run_rangesort, sort_csv_rows


# (--memory in MiB, extension of the file with the long records, size of their second field)
CASES = [(16, ".csv.gz", 600_000), (16, ".csv", 800_000), (20, ".csv", 1_040_000)]


def check_record_limit(is_control):
    failures = []
    for index, (memory_mebibytes, extension, field_bytes) in enumerate(CASES):
        assert field_bytes + 100 < memory_mebibytes * MEBIBYTE // 20
        first_rows = generate_csv_rows(5_000, seed=1)
        first_rows += [b"%d,%s\n" % (key, b"x" * field_bytes) for key in range(6)]
        second_rows = generate_csv_rows(1_000, seed=2)
        content = b"k,v\n" + b"".join(first_rows)
        write_file(f"input{index}/night/a{extension}",
                   gzip.compress(content, 1) if extension.endswith(".gz") else content)
        write_file(f"input{index}/night/b.csv", b"k,v\n" + b"".join(second_rows))
        result = run_rangesort(
            "dataset", "sync", "--input", f"input{index}/{{partition}}", "--output",
            f"dataset{index}", "--key", "k:int", "--workers", 1, "--memory",
            f"{memory_mebibytes}MiB", "--compression", "none" if is_control else "zstd")
        case = f"memory={memory_mebibytes}MiB extension={extension} field_bytes={field_bytes}"
        expected = b"k,v\n" + b"".join(sort_csv_rows(first_rows + second_rows))
        if result.exit_status != 0:
            failures.append(f"{case}: {result.find_line('  error ')[:110]}")
        elif run_rangesort("read", f"dataset{index}").output != expected:
            failures.append(f"{case}: the output differs from the sorted input")
    return bool(failures), "; ".join(failures) or f"case_count={len(CASES)} were sorted"


run_check(check_record_limit)
