"""Bug 884: release 2.0 has started a series with a misspelt second key field. A sync accepts a
further night with that key, and `read --unique --strict` drops its distinct records.

The control spells the field correctly.
"""

from common import IS_CONTROL, PROGRAM, get_release, upload_file
from harness import LOCAL_OPTIONS, NIGHTS, run_check, run_program

TIME_FIELD = "scan_time" if IS_CONTROL else "scanTime"
RECORD_COUNT = 99


def sync_night(night, program, statuses):
    upload_file(f"in/{night}/a.jsonl", "".join(
        f'{{"id":"P{night}","scan_time":{index}}}\n' for index in range(RECORD_COUNT)))
    return run_program("dataset", "sync", "--input", "in/{date}", "--output", "out", "--key",
                       f"id,{TIME_FIELD}:int", *LOCAL_OPTIONS, program=program, statuses=statuses)


def check_behaviour():
    sync_night(NIGHTS[0], get_release("2.0"), (0,))
    result = sync_night(NIGHTS[1], PROGRAM, None)
    if result.returncode != 0:
        return TIME_FIELD not in result.stderr, f"sync_status={result.returncode}"
    result = run_program("read", "out", "--partition", NIGHTS[1], "--unique", f"id,{TIME_FIELD}",
                         "--strict")
    count = len(result.stdout.splitlines())
    return count != RECORD_COUNT, f"status=0, record_count={count}, expected_count={RECORD_COUNT}"


run_check(check_behaviour)
