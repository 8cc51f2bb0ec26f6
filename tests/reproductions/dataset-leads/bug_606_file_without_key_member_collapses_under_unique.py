"""One of two JSON Lines files spells the key's member differently. The control spells it alike."""

from common import IS_CONTROL, upload_file
from harness import LOCAL_OPTIONS, run_check, run_program


def check_behaviour():
    for name, member in (("a", "parcel_id"), ("b", "parcel_id" if IS_CONTROL else "parcelId")):
        upload_file(f"in/{name}.jsonl",
                    "".join(f'{{"{member}":"{name}{index}"}}\n' for index in range(1000)))
    result = run_program("sort", "--input", "in", "--output", "out", "--key", "parcel_id",
                         "--unique", "parcel_id", *LOCAL_OPTIONS, statuses=None)
    if result.returncode != 0 or "warning" in result.stderr:
        return False, f"sort status={result.returncode}: {result.stderr.splitlines()[-1]}"
    record_count = len(run_program("read", "out", "--strict").stdout.splitlines())
    return record_count != 2000, (
        f"sort status=0 without a warning, record_count={record_count} of 2000")


run_check(check_behaviour)
