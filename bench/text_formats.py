#!/usr/bin/env python3
"""Times `sort` beside DuckDB on CSV and JSON Lines, and beside GNU sort on lines.

Each gets one file, 8 cores and 1 GiB of memory in all, and they run alternately. DuckDB also
generates the input, which later calls for a --directory reuse. With --check, each output is
compared with that of a stable GNU sort.

Example: bench/text_formats.py --duckdb /opt/bin/duckdb --directory /mnt/bench --gigabytes 2
"""

import argparse
import itertools
import os
import shlex
import tempfile
from pathlib import Path
from typing import NamedTuple

from command_line import DEFAULT_BINARY, add_round_options, create_parser
from figures import Figures, load_results, print_table, save_result
from machine import limit_cores, time_commands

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


def run_shell(command: str) -> Figures:
    return time_commands(["bash", "-o", "pipefail", "-c", command],
                         env={**os.environ, "LC_ALL": "C"})


def time_shell(command: str) -> Figures:
    os.sync()
    with limit_cores(CORE_COUNT):
        return run_shell(command)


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


def check_output(case: Case, input_path: Path, output_glob: str, work: Path,
                 is_stable: bool) -> None:
    """DuckDB also formats times anew, so only its first key column is compared."""
    skip = "tail -q -n +2" if case.extension == "csv" and case.sql_order else "cat"
    expected_path = input_path.with_name(f"{input_path.name}{case.gnu_key.replace(' ', '')}.sorted")
    if not expected_path.exists():
        run_shell(f"{skip} {input_path} | sort -s -t, {case.gnu_key} -S 25% -T {work} "
                  f"-o {work}/expected && mv {work}/expected {expected_path}")
    select = "cat" if is_stable else f"cut -d, -f{case.gnu_key[2]}"
    run_shell(f"cmp <({skip} {output_glob} | {select}) <({select} {expected_path})")


def measure_rangesort(arguments: argparse.Namespace, case: Case, input_path: Path,
                      work: Path) -> Figures:
    figures = time_shell(
        f"{arguments.binary} sort --input {input_path} --output {work}/sorted {case.options} "
        f"--stable --workers {CORE_COUNT} --memory 128MiB --scratch {work}")
    if arguments.check:
        check_output(case, input_path, f"{work}/sorted/part-*", work, is_stable=True)
    return figures


def measure_peer(arguments: argparse.Namespace, case: Case, input_path: Path,
                 work: Path) -> Figures:
    """As for rangesort, the time includes making the output durable."""
    output_path = work / f"peer.{case.extension}"
    command = f"sort -s --parallel={CORE_COUNT} -S 1G -T {work} -o {output_path} {input_path}"
    if case.sql_order:
        command = make_duckdb_command(
            arguments, f"FROM '{input_path}' ORDER BY {case.sql_order}", output_path,
            f"SET threads = {CORE_COUNT}; SET memory_limit = '1GiB'; "
            f"SET temp_directory = '{work}';")
    figures = time_shell(f"{command} && sync {output_path}")
    if arguments.check:
        check_output(case, input_path, str(output_path), work, is_stable=not case.sql_order)
    return figures


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--binary", default=DEFAULT_BINARY)
    parser.add_argument("--duckdb", default="duckdb")
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--gigabytes", type=float, default=2)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--case", choices=CASES, action="append")
    parser.add_argument("--check", action="store_true")
    parser.add_argument("--peers", action=argparse.BooleanOptionalAction, default=True)
    add_round_options(parser)
    arguments = parser.parse_args()
    programs = {"rangesort": measure_rangesort,
                **({"peer": measure_peer} if arguments.peers else {})}
    results = load_results(arguments.results)
    arguments.directory.mkdir(parents=True, exist_ok=True)
    input_paths = {name: generate_input(arguments, CASES[name].extension)
                   for name in arguments.case or CASES}
    for _, name, program in itertools.product(range(arguments.rounds), input_paths, programs):
        with tempfile.TemporaryDirectory(dir=arguments.directory) as work:
            save_result(results, arguments.results, f"{name} {program}",
                        programs[program](arguments, CASES[name], input_paths[name], Path(work)))
    print_table(results)


if __name__ == "__main__":
    main()
