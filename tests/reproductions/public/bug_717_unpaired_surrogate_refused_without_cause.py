"""An escaped unpaired surrogate outside the key must be sorted, or refused with that cause.

JSON encoders write one for a string that is cut inside an emoji. The control has the whole pair.
"""

import json

from common import run_check, write_file
from harness import get_error, run_sort


def check_behaviour(is_control):
    text = "on its way \U0001f69a" if is_control else "on its way \ud83d"
    lines = [json.dumps(record).encode() + b"\n" for record in ({"id": 2, "text": text}, {"id": 1})]
    write_file("events.jsonl", b"".join(lines))
    result = run_sort("events.jsonl", "-", "--key", "id:int")
    if result.returncode == 0:
        return result.stdout != lines[1] + lines[0], f"exit_status=0, output={result.stdout}"
    error = get_error(result)
    return "surrogate" not in error, f"exit_status={result.returncode}: {error}"


if __name__ == "__main__":
    run_check(check_behaviour)
