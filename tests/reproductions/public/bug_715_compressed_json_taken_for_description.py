"""JSON Lines named *.json.gz must be sorted. The control names the same bytes *.jsonl.gz."""

import gzip

from common import run_check, write_file
from harness import run_sort, run_sync


def check_behaviour(is_control):
    name = "b.jsonl.gz" if is_control else "b.json.gz"
    compressed = gzip.compress(b'{"id":3}\n{"id":1}\n')
    write_file(name, compressed)
    single = run_sort(name, "-", "--key", "id:int")

    write_file(f"input/day/{name}", compressed)
    write_file("input/day/a.jsonl" if is_control else "input/day/a.json", b'{"id":2}\n')
    tolerant = run_sort("input/day", "-", "--key", "id:int", "--max-bad-files", "10")
    sync = run_sync("--key", "id:int")

    is_correct = (single.stdout == b'{"id":1}\n{"id":3}\n' and sync.returncode == 0
                  and tolerant.stdout == b'{"id":1}\n{"id":2}\n{"id":3}\n')
    return not is_correct, (
        f"{name} alone: exit_status={single.returncode}; with --max-bad-files: "
        f"exit_status={tolerant.returncode} and {len(tolerant.stdout.splitlines())} of 3 records; "
        f"dataset sync: exit_status={sync.returncode}")


if __name__ == "__main__":
    run_check(check_behaviour)
