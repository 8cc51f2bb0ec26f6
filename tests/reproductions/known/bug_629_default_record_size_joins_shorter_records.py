"""Records of 50 bytes are sorted in pairs if the command has no `--record-size`.

The file matches itself as well at a distance of 50 as at 100. The control has records of 80 bytes,
which the framing test refuses.
"""

import random

from common import IS_CONTROL, SetupError
from harness import run_check
from workspace import LOCAL_OPTIONS, write_records


def make_record(generator, size):
    return (b"1Z999AA1%012d" % generator.randrange(10**12) +
            generator.randrange(2**31).to_bytes(8, "big") + b"DEPOT-07" +
            b"DELIVERED".ljust(size - 36))


def compute_match_rate(content, distance):
    return sum(map(int.__eq__, content, content[distance:])) / (len(content) - distance)


def check(workspace):
    size = 80 if IS_CONTROL else 50
    generator = random.Random(1)
    records = [make_record(generator, size) for _ in range(2000)]
    write_records(workspace.directory / "input/a.dat", records)
    content = b"".join(records)
    rates = {distance: round(compute_match_rate(content, distance), 2)
             for distance in (size - 1, size, 100)}

    result = workspace.run_command("sort", "--input", "input", "--output", "sorted", "--key",
                                   "0:20", *LOCAL_OPTIONS, expected_status=None)
    if result.returncode != 0:
        if "a.dat" not in result.stderr and "--record-size" not in result.stderr:
            raise SetupError(f"unrelated failure: {result.stderr[-400:]}")
        return False, f"refused with exit_status={result.returncode}"
    is_sorted = workspace.run_command("read", "sorted").stdout == b"".join(sorted(records))
    return not is_sorted, f"exit_status=0 is_sorted={is_sorted} match_rates={rates}"


run_check(check)
