"""A CSV record of 16 MiB fails with 256 MiB for each thread if its long field is in the key.

With --control, the key is the short field.
"""

from common import run_check, write_file
from harness import MIB, Cluster, require_success, run_rangesort


def check_long_key(is_control):
    records = [
        letter * (16 * MIB - 2) + b",%d\n" % index for index, letter in enumerate([b"a", b"b"])]
    write_file("input/a.csv", b"text,id\n" + b"".join(reversed(records)))
    with Cluster(memory_mib=256) as cluster:
        result = run_rangesort("submit", *cluster.options, "--input", "input", "--output", "sorted",
                               "--key", "id" if is_control else "text")
    if result.status != 0:
        error_line = result.get_error_line()
        return True, f"status={result.status} {error_line[error_line.find('the record'):]}"
    is_sorted = require_success("read", "sorted", "--no-header").stdout == b"".join(records)
    return not is_sorted, f"status=0 is_sorted={is_sorted}"


run_check(check_long_key)
