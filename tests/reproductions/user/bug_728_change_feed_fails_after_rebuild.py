"""A damaged night is sorted again as the manual says. The feed since the tag `billed` then fails.

--control leaves out the damage.
"""

import shutil

from common import IS_CONTROL
from harness import format_night, generate_records, run_scenario


def rebuild_night(dataset):
    dataset.write_file(1, "depot-1.dat.gz", generate_records(1, 2000))
    dataset.write_file(1, "depot-2.dat.gz", generate_records(2, 2000))
    dataset.run_sync(expected_status=0)
    dataset.run_dataset_command("tag", "billed")
    new_records = generate_records(3, 2000)
    dataset.write_file(2, "depot-1.dat.gz", new_records)
    if IS_CONTROL:
        dataset.run_sync(expected_status=0)
    else:
        path = dataset.root / format_night(1) / "part-00000.dat"
        data = bytearray(path.read_bytes())
        data[5000] ^= 1
        path.write_bytes(data)
        dataset.run_sync(expected_status=1)
        shutil.rmtree(dataset.root / format_night(1))
        dataset.run_sync("--rebuild", format_night(1), expected_status=0)
    arguments = ["--since", "billed", "--changes", "insert"]
    result = dataset.run_command("read", dataset.root, *arguments)
    if result.returncode != 0:
        return True, (
            f"read --since exit_status={result.returncode}: {result.stderr.decode().strip()}")
    counts = dataset.compare_records(new_records, *arguments)
    return counts != (0, 0), f"the feed has (extra_count, missing_count)={counts}"


run_scenario(rebuild_night)
