#!/usr/bin/env python3
"""Times `sort` of the same scan events in each input format, from the page cache.

Needs the programs zstd, pigz and bgzip. The inputs stay in DIRECTORY for the next run. Prints one
line for each format: wall seconds, CPU seconds, and the seconds before the plan.
"""

import argparse
import json
import shutil
import subprocess
from pathlib import Path

from compressed_output import BINARY, CORE_COUNT, KEYS, time_command
from machine import limit_cores

# Shell commands that write the files of each format, run in its directory.
FORMATS = {
    "zstd": "zstd -q -1 -T0 --output-dir-flat . ../raw/*",
    "zstd-piped": 'for path in ../raw/*; do zstd -1 -T0 <"$path" >"${path##*/}.zst"; done',
    "gzip": 'for path in ../raw/*; do pigz -1 <"$path" >"${path##*/}.gz"; done',
    "one-zstd": "cat ../raw/* | zstd -1 -T0 --stream-size=$(cat ../raw/* | wc -c) >all.zst",
    "one-gzip": "cat ../raw/* | pigz -1 >all.gz",
    "one-bgzip": "cat ../raw/* | bgzip -l1 -@8 >all.gz",
}


def create_inputs(directory: Path, size: str) -> None:
    generate = (BINARY, "generate", "--size", size, "--output")
    time_command(*generate, directory / "raw")
    time_command(*generate, directory / "seekable", "--compression", "zstd")
    for name, command in FORMATS.items():
        (directory / name).mkdir()
        subprocess.run(command, shell=True, check=True, cwd=directory / name)


def report_format(directory: Path, name: str) -> None:
    output = directory / "output"
    status_path = directory / "status.json"
    seconds, cpu_seconds = time_command(
        "sh", "-c", '"$@" >"$0"', status_path, BINARY, "sort", "--json", "--input",
        directory / name, "--output", output, "--key", KEYS["scan-events"], "--memory", "4GiB")
    status = json.loads(status_path.read_text())
    checksum = json.loads((output / "_manifest.json").read_text())["checksum"]
    print(f"{name} {seconds:.2f}/{cpu_seconds:.1f} plan={status['phase_seconds']['plan']:.2f} "
          f"maps={status['maps']['total']} checksum={checksum}")
    shutil.rmtree(output)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--size", default="4GB", help="of the records; default 4GB")
    arguments = parser.parse_args()
    if not (arguments.directory / "raw").exists():
        create_inputs(arguments.directory, arguments.size)
    with limit_cores(CORE_COUNT):
        for name in ("raw", "seekable", *FORMATS):
            report_format(arguments.directory, name)


if __name__ == "__main__":
    main()
