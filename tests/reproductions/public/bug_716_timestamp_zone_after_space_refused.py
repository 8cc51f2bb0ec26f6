"""Timestamps whose zone follows a space, as database exports write them, must be sorted.

The control has the same instants in RFC 3339.
"""

from common import run_check, write_file
from harness import get_error, require_success, run_sort


def check_behaviour(is_control):
    zones = {" UTC": "Z", " +0100": "+01:00", " +01:00": "+01:00"}
    refused_zones = []
    for zone, control_zone in zones.items():
        lines = [f"2027-03-01 {time}{control_zone if is_control else zone}\n".encode()
                 for time in ("08:30:00", "08:30:00.25", "09:00:00")]
        write_file("times.csv", b"".join([b"time\n", *reversed(lines)]))
        result = run_sort("times.csv", "-", "--key", "time:timestamp")
        if "is not a timestamp" in get_error(result):
            refused_zones.append(zone)
        elif require_success(result).stdout != b"".join([b"time\n", *lines]):
            return True, f"zone={zone!r} gives output={result.stdout}"
    return bool(refused_zones), f"refused_zones={refused_zones}"


if __name__ == "__main__":
    run_check(check_behaviour)
