#!/usr/bin/env python3
"""Keeps a month of gzip depot files current with `dataset sync`, and closes it with an export.

Files arrive late, are sent twice, are corrected and are withdrawn, one at a time. A quarter of the
workers are killed during each tenth job, and restarted without their scratch. Prints the CPU time
of all rangesort processes for each delivered GB, and for each kind of change the time to its commit
and the CPU time of each kind of process.
Afterwards it reads what each commit has changed, the feed of the second half and the export, and
compares them with digests of the input.

The staged input stays in --directory for the next run.
"""

import argparse
import collections
import contextlib
import json
import os
import random
import secrets
import shutil
import signal
import statistics
import subprocess
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

from cluster.usage import read_process_cpu_seconds
from machine import get_child_cpu_seconds, run_command, start_process
from main_job import find_free_address, wait_until
from month_input import (KEY, RECORD_SIZE, Change, Digest, add_digests, compute_digest,
                         get_correction_path, plan_changes, stage_files)
from workloads import GB

POLL_INTERVAL_SECONDS = 0.005
CHANGE_TIMEOUT_SECONDS = 120
KILL_INTERVAL_JOB_COUNT = 10
READ_BYTES = 40_000 * RECORD_SIZE


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--binary", required=True)
    add("--directory", type=Path, required=True)
    add("--size", type=float, default=34, help="GB of records in the 31 nights")
    add("--files", type=int, default=50, help="in a night that is not doubled")
    add("--workers", type=int, default=len(os.sched_getaffinity(0)))
    add("--watch", default="1s", help="the interval, or `none` for one command after each change")
    return parser.parse_args()


class Month(contextlib.ExitStack):
    """A cluster, and the input and the dataset that it maintains."""

    def __init__(self, options: argparse.Namespace, staging_directory: Path) -> None:
        super().__init__()
        self.directory = options.directory / "run"
        self.root = self.directory / "sorted"
        self.version = 0
        self.cpu_seconds_by_kind: dict[str, dict[str, float]] = {}  # And then by role.
        self._options = options
        self._staging_directory = staging_directory
        self._address = find_free_address()
        self._workers: dict[int, subprocess.Popen[str]] = {}
        self._processes: list[tuple[str, subprocess.Popen[str]]] = []  # With their roles.
        self._reaped_cpu_seconds: dict[str, float] = collections.defaultdict(float)
        self._generator = random.Random(1)
        self._job_count = 0
        self._compaction_ids: set[str] = set()

    def start(self) -> None:
        shutil.rmtree(self.directory, ignore_errors=True)
        (self.directory / "scans").mkdir(parents=True)
        secret_path = self.directory / "secret"
        secret_path.touch(mode=0o600)
        secret_path.write_text(secrets.token_hex(16))
        os.environ["RANGESORT_SECRET_FILE"] = str(secret_path)
        self._start_process("coordinator", "coordinator", "--listen", self._address,
                            "--state", self.directory / "state")
        for index in range(self._options.workers):
            self._start_worker(index)
        wait_until(lambda: len(self.run_client("workers")["workers"]) == len(self._workers),
                   "the workers")
        run_command([self._options.binary, "dataset", "init", self.root])
        if self._options.watch != "none":
            self._start_sync("--watch", self._options.watch)

    def run_client(self, *arguments: object) -> Any:
        return json.loads(run_command([self._options.binary, *arguments, "--json",
                                       "--coordinator", self._address]))

    def count_cpu_seconds(self, kind: str) -> None:
        """Adds the CPU time since the previous call to `cpu_seconds_by_kind[kind]`."""
        totals = collections.defaultdict(float, self._reaped_cpu_seconds)
        for role, process in self._processes:
            totals[role] += read_process_cpu_seconds(process.pid)
        for role, seconds in totals.items():
            counted_seconds = sum(by_role.get(role, 0)
                                  for by_role in self.cpu_seconds_by_kind.values())
            if seconds - counted_seconds > 1e-6:
                by_role = self.cpu_seconds_by_kind.setdefault(kind, {})
                by_role[role] = by_role.get(role, 0) + seconds - counted_seconds

    def _reap_process(self, process: "subprocess.Popen[str]") -> int:
        """Returns its exit status."""
        start_cpu_seconds = get_child_cpu_seconds()
        status = process.wait()
        [entry] = [entry for entry in self._processes if entry[1] is process]
        self._processes.remove(entry)
        self._reaped_cpu_seconds[entry[0]] += get_child_cpu_seconds() - start_cpu_seconds
        return status

    def apply_change(self, change: Change) -> float:
        """Returns the seconds until its commit, which is then `version`."""
        start_time = time.monotonic()
        command: subprocess.Popen[str] | None
        if change.kind == "withdrawn":
            command = self._start_process(
                "withdraw", "dataset", "withdraw", self.root, "--coordinator", self._address,
                "--file", self.directory / "scans" / change.paths[0])
        else:
            self._deliver_files(change)
            command = self._start_sync() if self._options.watch == "none" else None
        while not self._read_entry():
            assert time.monotonic() - start_time < CHANGE_TIMEOUT_SECONDS, change
        seconds = time.monotonic() - start_time
        assert command is None or self._reap_process(command) == 0, change
        return seconds

    def _deliver_files(self, change: Change) -> None:
        """A night appears at once, so that it has one first output."""
        target, upload = self.directory / "scans" / change.partition, self.directory / "upload"
        upload.mkdir(exist_ok=True)
        for path in change.paths:
            name = ("resent-" if change.kind == "resent" else "") + Path(path).name
            staged_path = self._staging_directory / (
                get_correction_path(path) if change.kind == "corrected" else path)
            if change.kind == "resent":
                # A link would give the original a new version, and that a commit of its own.
                shutil.copyfile(staged_path, upload / name)
            else:
                os.link(staged_path, upload / name)
            if change.kind != "night":
                (upload / name).rename(target / name)
        if change.kind == "night":
            upload.rename(target)

    def _read_entry(self) -> bool:
        """Follows the log by one entry. Returns whether that commits a change of the input."""
        path = self.root / f"_dataset/log/{self.version + 1:020}.json"
        if not path.exists():
            time.sleep(POLL_INTERVAL_SECONDS)
            return False
        self.version += 1
        changes = {kind: value for change in json.loads(path.read_text())["changes"]
                   for kind, value in change.items()}
        if changes.get("begin", {}).get("is_compaction"):
            self._compaction_ids.add(changes["begin"]["transaction_id"])
        # A job claims its sources after its maps, and has its reduces before it.
        if "claim" in changes and "commit" not in changes:
            self._job_count += 1
            if self._job_count % KILL_INTERVAL_JOB_COUNT == 0:
                self._kill_workers()
        return "commit" in changes and (
            changes["commit"]["transaction_id"] not in self._compaction_ids)

    def _kill_workers(self) -> None:
        indexes = self._generator.sample(sorted(self._workers), len(self._workers) // 4)
        for index in indexes:
            self._workers[index].send_signal(signal.SIGKILL)
        for index in indexes:
            self._reap_process(self._workers[index])
            shutil.rmtree(self.directory / f"scratch-{index}")
            self._start_worker(index)

    def _start_worker(self, index: int) -> None:
        (scratch_directory := self.directory / f"scratch-{index}").mkdir()
        self._workers[index] = self._start_process(
            f"worker-{index}", "worker", "--coordinator", self._address, "--threads", 1,
            "--memory", "512MiB", "--scratch", scratch_directory)

    def _start_sync(self, *options: object) -> "subprocess.Popen[str]":
        return self._start_process(
            "sync", "dataset", "sync", "--coordinator", self._address, "--key", KEY,
            "--input", self.directory / "scans/{partition}", "--output", self.root,
            "--compression", "zstd", "--changed-files", "replace", *options)

    def _start_process(self, name: str, *arguments: object) -> "subprocess.Popen[str]":
        process = self.enter_context(start_process([self._options.binary, *arguments],
                                                   self.directory / f"{name}.log",
                                                   stdout=subprocess.DEVNULL))
        self._processes.append((name.partition("-")[0], process))
        return process


def read_digest(command: list[object]) -> Digest:
    """Also checks that the parcel ids are in order."""
    digest, last_id = (0, 0), b""
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE,
                          stderr=subprocess.DEVNULL) as process:
        assert process.stdout is not None
        while content := process.stdout.read(READ_BYTES):
            ids = np.frombuffer(content, [("id", "S20"), ("rest", f"V{RECORD_SIZE - 20}")])["id"]
            assert last_id <= ids[0] and (ids[:-1] <= ids[1:]).all(), command
            digest, last_id = add_digests(digest, compute_digest(content)), ids[-1]
    assert process.returncode == 0, command
    return digest


def check_versions(options: argparse.Namespace, month: Month,
                   models: dict[int, dict[str, Digest]]) -> int:
    """`models` has each partition's digest from each version on. Returns the number of commits."""
    def get_model(version: int) -> dict[str, Digest]:
        return models[max(start for start in models if start <= version)]

    def sum_digests(digests: Any) -> Digest:
        counts, checksums = zip(*digests)
        return sum(counts), sum(checksums) % 2**64

    read = [options.binary, "read", month.root]
    history = json.loads(run_command([options.binary, "dataset", "history", month.root, "--json"]))
    commits = [(item["version"], item["partition"]) for item in history["history"]
               if item["change"] == "commit"]
    middle, last = commits[len(commits) // 2][0], commits[-1][0]
    shards = [f"{index}/{options.workers}" for index in range(options.workers)]
    with ProcessPoolExecutor(options.workers) as pool:
        def read_shards(command: list[object]) -> Digest:
            return sum_digests(pool.map(read_digest,
                                        ([*command, "--shard", shard] for shard in shards)))

        for (version, partition), digest in zip(commits, pool.map(read_digest, (
                [*read, "--as-of", version, "--partition", partition]
                for version, partition in commits))):
            assert digest == get_model(version)[partition], (version, partition)
        expected = sum_digests(get_model(last).values())
        closed_urls = json.loads(run_command([options.binary, "read", month.directory / "closed",
                                              "--list-outputs", "--json"]))["outputs"]
        assert read_shards([options.binary, "read", *closed_urls]) == expected
        inserted, deleted = (read_shards([*read, "--since", middle, "--as-of", last,
                                          "--changes", kind]) for kind in ("insert", "delete"))
    assert add_digests(sum_digests([*get_model(middle).values(), inserted]), deleted,
                       -1) == expected
    return len(commits)


def apply_to_model(change: Change, digests: dict[str, Digest], digest: Digest) -> Digest:
    for path in change.paths if change.kind != "resent" else []:
        digest = add_digests(digest, digests[path], 1 if change.kind in ("night", "late") else -1)
        if change.kind == "corrected":
            digest = add_digests(digest, digests[get_correction_path(path)])
    return digest


def main() -> None:
    options = parse_arguments()
    options.directory = options.directory.resolve()
    changes = plan_changes(options.files)
    staging_directory = options.directory / f"staged-{options.size}-{options.files}"
    digests = stage_files(options.binary, staging_directory, int(options.size * GB), changes,
                          options.workers // 2)
    delivered_gb = RECORD_SIZE / GB * sum(digests[path][0] for change in changes
                                          for path in change.paths if change.kind != "withdrawn")
    models: dict[int, dict[str, Digest]] = {}
    model: dict[str, Digest] = {}
    seconds_by_kind = collections.defaultdict(list)
    start_cpu_seconds = get_child_cpu_seconds()
    with Month(options, staging_directory) as month:
        month.start()
        for change in changes:
            seconds_by_kind[change.kind].append(month.apply_change(change))
            month.count_cpu_seconds(change.kind)
            model = models[month.version] = {**model, change.partition: apply_to_model(
                change, digests, model.get(change.partition, (0, 0)))}
        close_time = time.monotonic()
        month.run_client("dataset", "export", month.root, "--partition", "2027-03-*",
                         "--output", month.directory / "closed")
        close_seconds = time.monotonic() - close_time
        seconds_by_kind["export"].append(close_seconds)
        month.count_cpu_seconds("export")
        jobs = month.run_client("status")["jobs"]
    cpu_seconds = get_child_cpu_seconds() - start_cpu_seconds
    for kind, times in seconds_by_kind.items():
        print(f"{kind} count={len(times)} median_seconds={statistics.median(times):.2f} "
              f"max_seconds={max(times):.2f}", *(
                  f"{role}_cpu_seconds={seconds:.1f}" for role, seconds in
                  sorted(month.cpu_seconds_by_kind.get(kind, {}).items())), flush=True)
    print(f"jobs={len(jobs)} jobs_with_lost_workers="
          f"{sum(job['workers']['lost'] > 0 for job in jobs)} close_seconds={close_seconds:.1f} "
          f"delivered_gb={delivered_gb:.1f} cpu_seconds={cpu_seconds:.1f} "
          f"cpu_seconds_per_gb={cpu_seconds / delivered_gb:.2f}", flush=True)
    print(f"checked_commits={check_versions(options, month, models)}")


if __name__ == "__main__":
    main()
