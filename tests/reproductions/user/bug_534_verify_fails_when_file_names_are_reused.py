"""A depot delivers the same name to one undated directory each day. `verify` fails the correct
dataset.

--control gives each delivery its own name.
"""

import gzip

from common import IS_CONTROL, require
from harness import format_night, generate_records, run_scenario


def verify_dataset(dataset):
    dataset.input_directory.mkdir()
    expected_records = []
    for night_number in (1, 2):
        records = generate_records(night_number, 2000)
        expected_records += records
        for path in dataset.input_directory.iterdir():
            path.unlink()
        name = f"depot-1-{night_number}.dat.gz" if IS_CONTROL else "depot-1.dat.gz"
        (dataset.input_directory / name).write_bytes(gzip.compress(b"".join(records)))
        result = dataset.run_command("dataset", "sync", "--input", dataset.input_directory,
                                     "--output", dataset.root, "--workers", "1",
                                     "--partition", format_night(night_number), *dataset.options)
        require(result.returncode == 0, f"sync failed: {result.stderr.decode()[-300:]}")
    require(dataset.compare_records(expected_records) == (0, 0), "the dataset's records are wrong")
    result = dataset.run_command("verify", dataset.root)
    return result.returncode != 0, (
        f"the records are correct; verify exit_status={result.returncode} "
        f"{result.stderr.decode().strip()[:240]}")


run_scenario(verify_dataset)
