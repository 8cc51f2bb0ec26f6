#!/usr/bin/env python3
"""Times `sort` beside DuckDB on CSV and JSON Lines, and beside GNU sort on lines.

Each gets one file, 8 cores and 1 GiB of memory in all, and they run alternately. DuckDB also
generates the input, which later calls for a --directory reuse. With --check, each output of
rangesort is compared with that of a stable GNU sort.

Example: bench/text_formats.py --duckdb /opt/bin/duckdb --directory /mnt/bench --gigabytes 2
"""

import argparse
import os
import resource
import shlex
import shutil
import subprocess
import time
from pathlib import Path
from typing import NamedTuple

CORE_COUNT = 8
RECORD_BYTES = {"csv": 102, "jsonl": 187}
SCANS_QUERY = """SELECT
    '1Z' || upper(md5((hash(i, {seed}, 1) % ({count} // 4))::VARCHAR)[:16]) AS parcel_id,
    strftime(TIMESTAMP '2027-03-01' + to_milliseconds((hash(i, {seed}, 2) % 86400000)::BIGINT),
             '%Y-%m-%dT%H:%M:%S.%gZ') AS scan_time,
    'depot-' || (pow(hash(i, {seed}, 3) % 1000000 / 1e6, 3) * 400)::INT AS depot,
    round(hash(i, {seed}, 4) % 3000000 / 1e3 / (1 + hash(i, {seed}, 5) % 50), 3) AS weight_kg,
    ['arrived', 'sorted', 'departed', 'out for delivery', 'delivered']
        [1 + (hash(i, {seed}, 6) % 5)::INT] AS status,
    (hash(i, {seed}, 7) % 900) || ' ' || md5(i::VARCHAR)[:4 + (hash(i, {seed}, 8) % 20)::INT] ||
        IF(hash(i, {seed}, 9) % 4 = 0, ' Street, Flat 2', ' Road') AS address,
    (hash(i, {seed}, 10) % 100000)::INT AS scanner
    FROM range({count}) numbers(i)"""


class Case(NamedTuple):
    extension: str
    options: str
    sql_order: str  # Empty: the peer is GNU sort.
    gnu_key: str


CASES = {
    "csv": Case("csv", "--key parcel_id,scan_time:timestamp", "parcel_id, scan_time", "-k1,2"),
    "csv-typed": Case("csv", "--key depot,weight_kg:float:desc,scan_time:timestamp",
                      "depot, weight_kg DESC, scan_time", "-k3,3 -k4,4gr -k2,2"),
    "jsonl": Case("jsonl", "--key parcel_id,scan_time:timestamp", "parcel_id, scan_time", "-k1,2"),
    "lines": Case("csv", "--input-format lines", "", ""),
}


def run_shell(command: str) -> str:
    return subprocess.run(["bash", "-o", "pipefail", "-c", command], check=True, text=True,
                          stdout=subprocess.PIPE, env={**os.environ, "LC_ALL": "C"}).stdout


def time_command(command: str) -> str:
    """The time includes making the output durable."""
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:CORE_COUNT]))
    os.sync()
    before, start_time = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
    run_shell(f"taskset -c {cores} {command}")
    wall_seconds = time.monotonic() - start_time
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu_seconds = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    return f"wall_seconds={wall_seconds:.2f} cpu_seconds={cpu_seconds:.1f}"


def make_duckdb_command(arguments: argparse.Namespace, query: str, path: Path, limits: str) -> str:
    output_format = "json" if path.suffix == ".jsonl" else "csv"
    script = f"{limits} COPY ({query}) TO '{path}' (FORMAT {output_format})"
    return f"{arguments.duckdb} -bail -c {shlex.quote(script)}"


def generate_input(arguments: argparse.Namespace, extension: str) -> Path:
    path: Path = arguments.directory / f"scans-{arguments.gigabytes}-{arguments.seed}.{extension}"
    if not path.exists():
        count = int(arguments.gigabytes * 1e9 / RECORD_BYTES[extension])
        query = SCANS_QUERY.format(count=count, seed=arguments.seed)
        run_shell(make_duckdb_command(arguments, query, path, ""))
    return path


def check_output(case: Case, input_path: Path, work: Path) -> None:
    skip = "tail -q -n +2" if case.extension == "csv" and case.sql_order else "cat"
    run_shell(f"cmp <({skip} {work}/sorted/part-*) "
              f"<({skip} {input_path} | sort -s -t, {case.gnu_key} -S 25% -T {work})")


def measure_case(arguments: argparse.Namespace, case: Case, work: Path) -> str:
    input_path = generate_input(arguments, case.extension)
    own_times = time_command(
        f"{arguments.binary} sort --input {input_path} --output {work}/sorted {case.options} "
        f"--stable --workers {CORE_COUNT} --memory 128MiB --scratch {work} 2>{work}/log >&2")
    if arguments.check:
        check_output(case, input_path, work)
    shutil.rmtree(work / "sorted")
    if not arguments.peers:
        return own_times
    output_path = work / f"peer.{case.extension}"
    command = f"sort -s --parallel={CORE_COUNT} -S 1G -T {work} -o {output_path} {input_path}"
    if case.sql_order:
        command = make_duckdb_command(
            arguments, f"FROM '{input_path}' ORDER BY {case.sql_order}", output_path,
            f"SET threads = {CORE_COUNT}; SET memory_limit = '1GiB'; "
            f"SET temp_directory = '{work}';")
    return f"{own_times} peer: {time_command(f'{command} && sync {output_path}')}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default="build/rangesort")
    parser.add_argument("--duckdb", default="duckdb")
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--gigabytes", type=float, default=2)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--case", choices=CASES, action="append")
    parser.add_argument("--check", action="store_true")
    parser.add_argument("--peers", action=argparse.BooleanOptionalAction, default=True)
    arguments = parser.parse_args()
    for name in arguments.case or CASES:
        work = arguments.directory / "work"
        work.mkdir(parents=True)
        print(name, measure_case(arguments, CASES[name], work), flush=True)
        shutil.rmtree(work)


if __name__ == "__main__":
    main()
