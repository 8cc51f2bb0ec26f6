"""Runs seeded histories, and prints each failure after shrinking it.

Exit status: 0 if all pass, 1 after a violation, 2 after an error of the test itself.
"""

import argparse
import concurrent.futures
import functools
import multiprocessing
import signal
import sys
import tempfile
import traceback
from pathlib import Path

from ledger.generation import (BASIC_OPERATIONS, OPERATIONS, STEP_COUNT, UNATTENDED_OPERATIONS,
                               run_seed, shrink_failure)
from ledger.settings import CHOICES
from support.storage import MinioServer

servers: list[MinioServer] = []  # The forked processes inherit it.


def describe_seed(options: argparse.Namespace, seed: int) -> tuple[str, list[str]]:
    """Returns the kind of outcome, and the transcript."""
    try:
        outcome = run_seed(seed, lambda: servers[0], options.operations,
                           {name: getattr(options, name) for name in CHOICES}, options.steps)
        if outcome.rule and not options.no_shrink:
            outcome = shrink_failure(outcome, lambda: servers[0])
        return outcome.kind if outcome.rule else "passed", outcome.transcript
    except Exception:
        return "test error", traceback.format_exc().splitlines()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", help="a seed, or a range such as 100-2099")
    parser.add_argument("--parallel", type=int, default=1)
    parser.add_argument("--steps", type=int, default=STEP_COUNT,
                        help="operations in a history, besides syncs and resolutions")
    parser.add_argument("--ordinary", action="store_true",
                        help="only operations that need no operator")
    parser.add_argument("--operations", nargs="+", choices=OPERATIONS, metavar="NAME",
                        help=f"of {', '.join(OPERATIONS)}; the basic ones are always added")
    parser.add_argument("--without", nargs="+", choices=OPERATIONS, default=[], metavar="NAME",
                        help="operations to leave out")
    for name, values in CHOICES.items():
        parser.add_argument(f"--{name}", nargs="+", choices=values, default=values)
    parser.add_argument("--no-shrink", action="store_true")
    parser.add_argument("--verbose", action="store_true", help="also print the histories that pass")
    options = parser.parse_args()
    names = options.operations or (UNATTENDED_OPERATIONS if options.ordinary else OPERATIONS)
    options.operations = [name for name in OPERATIONS
                          if name in (*names, *BASIC_OPERATIONS) and name not in options.without]
    first, _, last = options.seeds.partition("-")
    options.seeds = range(int(first), int(last or first) + 1)
    return options


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that MinIO is stopped.
    seeds_by_kind: dict[str, list[int]] = {}
    with (tempfile.TemporaryDirectory() as directory, MinioServer(Path(directory)) as server,
          concurrent.futures.ProcessPoolExecutor(
              options.parallel, multiprocessing.get_context("fork")) as executor):
        servers.append(server.start())
        results = executor.map(functools.partial(describe_seed, options), options.seeds)
        for seed, (kind, lines) in zip(options.seeds, results):
            seeds_by_kind.setdefault(kind, []).append(seed)
            if kind != "passed" or options.verbose:
                print(f"seed {seed}: {kind}", *lines, sep="\n    ", flush=True)
    for kind, seeds in sorted(seeds_by_kind.items()):
        print(f"{len(seeds):4} {kind} (first seed {seeds[0]})")
    return 2 if "test error" in seeds_by_kind else int(set(seeds_by_kind) != {"passed"})


if __name__ == "__main__":
    sys.exit(main())
