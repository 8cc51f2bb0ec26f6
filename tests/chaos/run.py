"""Runs client load under random faults on local clusters, and checks each run's history.

A seed fixes the cluster, the data and the random draws, but not the timing of the processes.
The history, logs and storage of a failed run are kept.
"""

import argparse
import collections
import contextlib
import multiprocessing
import random
import shutil
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from chaos.checker import count_coverage, find_violations, print_coverage
from chaos.dataset_workload import DatasetWorkload
from chaos.fault_injector import FaultInjector
from chaos.history import History, read_history
from chaos.job_workload import GrowthWorkload, JobWorkload
from chaos.load import Load
from chaos.record_formats import RECORD_FORMATS
from chaos.workload import run_workload
from support.cluster import BINARY, Cluster
from support.process import TIMEOUT_SECONDS
from support.storage import MinioServer, PosixStorage, S3Storage

CLIENT_COUNT = 3
MAX_RECORD_COUNT = 150_000
CLEANUP_TIMEOUT_SECONDS = 45
WORKLOADS = {"jobs": JobWorkload, "growth": GrowthWorkload, "dataset": DatasetWorkload}


def wait_for_cleanup(cluster, injector, load):
    """Returns the temporary files that remain after CLEANUP_TIMEOUT_SECONDS."""
    deadline = time.monotonic() + CLEANUP_TIMEOUT_SECONDS
    while True:
        injector.supervise_cluster()
        paths = load.list_leftovers() + [str(path) for worker in cluster.workers
                                         for path in worker.list_run_files()]
        if not paths or time.monotonic() > deadline:
            return paths
        time.sleep(0.1)


def record_run(cluster, seed, duration_seconds, format_name="fixed"):
    """Runs one seed on an empty `cluster`, and returns the history's events."""
    history_path = cluster.directory / "logs/history.jsonl"
    with open(history_path, "w") as file, ThreadPoolExecutor(1) as executor:
        history = History(file)
        environment = cluster.environment
        injector = FaultInjector(cluster, history, random.Random(seed))
        load = Load(BINARY, injector.start_cluster(), cluster.storage.get_url("load"), environment,
                    history, seed)
        load.write_datasets(RECORD_FORMATS[format_name], MAX_RECORD_COUNT)
        clients = executor.submit(load.run_clients, CLIENT_COUNT, duration_seconds, TIMEOUT_SECONDS)
        injector.inject_faults(duration_seconds)
        injector.supervise_until_done(clients)
        load.read_all_outputs()
        # A restored state has forgotten jobs, and files of unknown jobs are never deleted.
        if not injector.has_restored_state() and (
                paths := wait_for_cleanup(cluster, injector, load)):
            history.record_event("leftover", paths=paths)
        load.read_all_outputs()
        injector.record_process_health()
    return read_history(history_path)


def run_seed(arguments):
    """Returns the seed, its violations and its coverage."""
    seed, options = arguments
    directory = options.directory / f"seed-{seed}"
    directory.mkdir()
    try:
        with contextlib.ExitStack() as stack:
            if options.storage[seed % len(options.storage)] == "s3":
                storage = S3Storage(stack.enter_context(MinioServer(directory)).start())
            else:
                storage = PosixStorage(directory / "storage")
            cluster = stack.enter_context(Cluster(directory / "cluster", storage))
            if options.workload in WORKLOADS:
                violations, coverage = {}, run_workload(
                    WORKLOADS[options.workload], cluster, seed, options.duration, options.megabytes)
            else:
                events = record_run(cluster, seed, options.duration, options.format)
                violations, coverage = find_violations(events), count_coverage(events)
    except Exception:
        return seed, {"runner": traceback.format_exc()}, collections.Counter()
    if not violations:
        shutil.rmtree(directory)
    return seed, violations, coverage + collections.Counter([("runs", storage.name)])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--count", type=int, default=1, help="the number of consecutive seeds")
    parser.add_argument("--parallel", type=int, help="concurrent runs; default: the CPU count")
    parser.add_argument("--duration", type=float, default=12, help="seconds of faults in a run")
    parser.add_argument("--storage", nargs="+", choices=("posix", "s3"), default=("posix", "s3"),
                        help="back ends, which the seeds use in turn")
    parser.add_argument("--format", choices=RECORD_FORMATS, default="fixed")
    parser.add_argument("--workload", choices=("clients", *WORKLOADS), default="clients",
                        help="the others draw their format and key from the seed")
    parser.add_argument("--megabytes", type=float, default=10,
                        help="the input size of a workload other than clients")
    options = parser.parse_args()
    options.directory = Path(tempfile.mkdtemp(prefix="rangesort-chaos-"))
    total_coverage = collections.Counter()
    failure_count = 0
    with multiprocessing.Pool(options.parallel) as pool:
        for seed, violations, coverage in pool.imap_unordered(
                run_seed, [(options.seed + index, options) for index in range(options.count)]):
            total_coverage += coverage
            failure_count += bool(violations)
            for name, message in violations.items():
                print(f"FAILED {options.directory}/seed-{seed} {name}: {message}", flush=True)
    print_coverage(total_coverage)
    print(f"seed_count={options.count} failure_count={failure_count}")
    if failure_count == 0:
        options.directory.rmdir()
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
