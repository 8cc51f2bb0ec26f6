"""The nightly command reads an undated directory in which one file was not replaced.

It exits with 0 and status shows no problem, but the root can no longer be read. --control replaces
both files.
"""

import gzip
import subprocess

from common import IS_CONTROL, PROGRAM, require, wait_until
from harness import format_night, generate_records, run_scenario


def run_nights(dataset):
    dataset.input_directory.mkdir()
    address_path = dataset.directory / "cluster" / "coordinator.address"
    cluster = subprocess.Popen([
        PROGRAM, "cluster", "--directory", address_path.parent, "--workers", "1", "--listen",
        "127.0.0.1:0"], env=dataset.environment, stdout=subprocess.DEVNULL,
                               stderr=subprocess.DEVNULL)
    try:
        wait_until(lambda: address_path.exists() and address_path.read_text().strip())
        for night_number in (1, 2):
            for depot_number in (1, 2) if night_number == 1 or IS_CONTROL else (1,):
                records = generate_records((night_number, depot_number), 2000)
                path = dataset.input_directory / f"depot-{depot_number}.dat.gz"
                path.write_bytes(gzip.compress(b"".join(records)))
            result = dataset.run_command(
                "dataset", "nightly", "--coordinator", address_path.read_text().split()[0],
                "--input", dataset.input_directory,
                "--output", dataset.root / format_night(night_number), *dataset.options)
            require(night_number == 2 or result.returncode == 0, result.stderr.decode()[-300:])
    finally:
        cluster.terminate()
        cluster.wait()
    is_reported = result.returncode != 0 or bool(dataset.get_problems())
    read_status = dataset.run_command("read", dataset.root).returncode
    return read_status != 0 and not is_reported, (
        f"nightly exit_status={result.returncode}, is_reported={is_reported}, read "
        f"exit_status={read_status}")


run_scenario(run_nights)
