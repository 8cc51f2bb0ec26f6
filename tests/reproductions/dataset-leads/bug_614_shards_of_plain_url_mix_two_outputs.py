"""Bug 143: a standalone output is sorted again between two shards. The control pins the URL."""

import shutil

from common import IS_CONTROL, upload_file
from harness import FIXED_OPTIONS, LOCAL_OPTIONS, count_labels, make_records, run_check, run_program


def check_behaviour():
    arguments = ("sort", "--input", "in", "--output", "out", "--ranges", 8, *FIXED_OPTIONS,
                 *LOCAL_OPTIONS)
    upload_file("in/a.dat", make_records("unchanged", 20000))
    run_program(*arguments)
    urls = run_program("read", "out", "--list-outputs").stdout.decode().split() if IS_CONTROL else [
        "out"]
    shards = [run_program("read", *urls, "--shard", "0/2", statuses=None)]
    shutil.rmtree("out")
    upload_file("in/b.dat",
                b"".join(b"f" + line[1:] for line in make_records("late", 10000).splitlines(True)))
    run_program(*arguments)
    shards.append(run_program("read", *urls, "--shard", "1/2", statuses=None))
    statuses = [shard.returncode for shard in shards]
    record_count = count_labels(b"".join(shard.stdout for shard in shards)).get("unchanged")
    return statuses == [0, 0] and record_count != 20000, (
        f"shard statuses={statuses}, record_count={record_count} of 20000 unchanged records")


run_check(check_behaviour)
