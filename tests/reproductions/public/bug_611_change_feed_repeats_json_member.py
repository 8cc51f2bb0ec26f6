"""`read --since` must not give a JSON record a second member `_change`.

Another name, as in CSV, or a refusal is accepted. The control's member is named `change`.
"""

import json

from common import run_check, write_file
from harness import get_error, require_success, run_rangesort, run_sync


def check_behaviour(is_control):
    name = "change" if is_control else "_change"
    write_file("input/day/a.jsonl", b'{"id":1}\n')
    require_success(run_sync("--key", "id:int"))
    require_success(run_rangesort("dataset", "tag", "dataset", "before"))
    write_file("input/day/b.jsonl", json.dumps({"id": 2, name: "delete"}).encode() + b"\n")
    require_success(run_sync("--key", "id:int"))
    result = run_rangesort("read", "dataset", "--since", "before")
    if result.returncode != 0 and "_change" in get_error(result):
        return False, f"refused: {get_error(result)}"
    line = require_success(result).stdout.decode().strip()
    names = [pair[0] for pair in json.loads(line, object_pairs_hook=list)]
    return len(set(names)) != len(names), f"the feed has {line}"


if __name__ == "__main__":
    run_check(check_behaviour)
