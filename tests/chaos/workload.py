"""What the seeded workloads share: clients that may be killed, and the checks of an output."""

import collections
import contextlib
import gzip
import json
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import xxhash

from chaos.checker import IndexedHistory, check_memory_budget, check_no_crash
from chaos.elastic_faults import RUN_STORAGE_PATH, ElasticFaultInjector
from chaos.history import History, read_history
from chaos.record_tables import DuplicateRule, Key, Schema, Table
from support.cluster import BINARY, CRASH_PATTERN, Cluster
from support.compressors import COMPRESSORS, compress_seekable, run_compressor
from support.process import TIMEOUT_SECONDS, wait_until

UNKNOWN_OUTCOME = 3
CLEANUP_TIMEOUT_SECONDS = 60
ENCODERS = (
    ("", bytes), ("", bytes), (".gz", lambda content: gzip.compress(content, 1)),
    (".gz", COMPRESSORS["bgzip.gz"]), (".gz", COMPRESSORS["members.GZ"]),
    (".zst", COMPRESSORS["zstd.zst"]),
    (".zst", lambda content: compress_seekable(content, max(262_147, len(content) // 40))))


class Workload:
    """Subclasses implement run_clients(). A violated promise raises AssertionError."""

    def __init__(self, cluster: Cluster, history: History, seed: int, megabytes: float) -> None:
        self.coverage: collections.Counter[tuple[str, str]] = collections.Counter()
        self.cluster = cluster
        self.storage = cluster.storage
        self.history = history
        self.generator = random.Random(f"workload {seed}")
        self.schema = Schema(self.generator)
        self.key = self.schema.draw_key()
        self.record_count = max(1000, int(megabytes * 1e6 / self.schema.mean_record_bytes))
        self.environments = [cluster.environment]  # Each command draws one.
        self.coordinator_option: list[str] = []
        self.storage_options: list[str] = []
        if self.generator.random() < 0.6:
            self.storage_options = ["--run-storage", self.storage.get_url(RUN_STORAGE_PATH)]
        self.coverage["formats", self.schema.format] += 1

    def write_input(self) -> None:
        """Runs before the faults start."""

    def start_cluster(self, injector: ElasticFaultInjector) -> list[str]:
        """Returns the coordinator addresses."""
        return injector.start_cluster()

    def run_clients(self) -> None:
        raise NotImplementedError

    def check_promise(self, promise: str, is_kept: Any, details: Any = "") -> None:
        self.coverage["checks", promise] += 1
        assert is_kept, f"promise={promise}: {details}"

    def check_content(self, promise: str, content: bytes, expected: bytes, details: Any) -> None:
        if content != expected:
            size = min(len(content), len(expected))
            differs = np.frombuffer(content, "u1", size) != np.frombuffer(expected, "u1", size)
            offset = int(differs.argmax()) if differs.any() else size
            window = slice(max(offset - 150, 0), offset + 150)
            details = (f"{details}: size_bytes={len(content)}, expected {len(expected)}; around "
                       f"offset={offset}: {content[window]!r}, expected {expected[window]!r}")
        self.check_promise(promise, content == expected, details)

    def write_file(self, stem: str, table: Table, encoder: tuple[str, Any] | None = None) -> str:
        """Writes `table` atomically with a random compression, and returns its path."""
        suffix, encode = encoder or self.generator.choice(ENCODERS)
        path = f"{stem}.{self.schema.extension}{suffix}"
        content = encode(self.schema.header + table.join_records())
        if self.storage.name == "s3":
            self.storage.write_file(path, content)
        else:
            self.storage.write_file(f"uploads/{path}", content)
            (self.storage.root / path).parent.mkdir(parents=True, exist_ok=True)
            (self.storage.root / "uploads" / path).rename(self.storage.root / path)
        return path

    def draw_output_options(self) -> list[Any]:
        compressions = ("none", "zstd", *["columns"][:self.schema.is_fixed])
        return ["--compression", self.generator.choice(compressions),
                *self.generator.choice(([], ["--ranges", self.generator.choice((1, 3, 16, 50))]))]

    def run_command(self, *arguments: Any, statuses: tuple[int, ...] = (0,),
                    may_kill: bool = False) -> subprocess.CompletedProcess:
        """Repeats the command while its outcome is unknown. With `may_kill`, kills some starts."""
        deadline = time.monotonic() + 2 * TIMEOUT_SECONDS
        command = [str(argument) for argument in arguments]
        while True:
            start = time.monotonic()
            self.check_promise("command_ends", start < deadline, command)
            is_killed = may_kill and self.generator.random() < 0.25
            try:
                result = subprocess.run(
                    [BINARY, *command], env=self.generator.choice(self.environments),
                    stdin=subprocess.DEVNULL, capture_output=True,
                    timeout=self.generator.uniform(0.02, 1) if is_killed else deadline - start)
            except subprocess.TimeoutExpired as error:
                self.history.record_event("fault", start, kind="kill_client", target=command,
                                          stderr=(error.stderr or b"")[-2000:].decode("latin-1"))
                continue
            result.stderr = result.stderr.decode(errors="replace")
            self.history.record_event(
                "command", start, arguments=command, exit_status=result.returncode,
                stderr=result.stderr[-4000:],
                reply=result.stdout[:20_000].decode() if "--json" in command else None)
            if result.returncode != UNKNOWN_OUTCOME:
                break
            time.sleep(0.2)
        has_crashed = CRASH_PATTERN.search(result.stderr)
        self.check_promise(
            "exit_status", result.returncode in statuses and not has_crashed,
            f"command={command}: exit_status={result.returncode}\n{result.stderr[-3000:]}")
        return result

    def run_json(self, *arguments: Any, **options: Any) -> dict:
        return json.loads(self.run_command(*arguments, "--json", **options).stdout)

    def read_records(self, *arguments: Any) -> bytes:
        return self.run_command("read", *arguments, *self.get_header_option()).stdout

    def get_header_option(self) -> list[str]:
        return ["--no-header"][:bool(self.schema.header)]

    def check_output(self, path: str, expected: Table, key: Key) -> dict:
        """Checks a standalone output, and returns its manifest."""
        url, content = self.storage.get_url(path), expected.join_records()
        manifest = json.loads(self.storage.read_file(f"{path}/_manifest.json"))
        if manifest.get("compression") != "columns":
            files = (self.storage.read_file(f"{path}/{entry['path']}")
                     for entry in manifest["ranges"])
            if manifest.get("compression") == "zstd":
                files = (run_compressor(file, "zstd", "-d") for file in files)
            self.check_content("range_files_are_the_stable_sort", b"".join(
                file.removeprefix(self.schema.header) for file in files), content, url)
        self.check_content("read_is_the_stable_sort", self.read_records(url), content, url)
        checksum = sum(map(xxhash.xxh3_64_intdigest, expected.records)) % 2**64
        self.check_promise("manifest_totals", (manifest["record_count"], manifest["checksum"])
                           == (len(expected), f"{checksum:016x}"), url)
        pinned_urls = self.run_command("read", url, "--list-outputs").stdout.decode().splitlines()
        self.check_selections(pinned_urls, expected, key)
        return manifest

    def check_selections(self, arguments: list[Any], expected: Table, key: Key) -> None:
        """Checks the shards and some lookups of `read ARGUMENTS`."""
        if len(expected) == 0:
            return
        self._check_lookups(arguments, expected, key)
        rule = self.schema.draw_rule(key)
        arguments = [*arguments, *self.schema.get_rule_options(rule)]
        expected = self.schema.drop_duplicates(expected, rule)
        self.count_rule("read", rule)
        ranks = self.schema.compute_key_ranks(expected, key)
        shard_count = self.generator.randint(2, 5)
        shards = [self.read_records(*arguments, "--shard", f"{index}/{shard_count}")
                  for index in range(shard_count)]
        self.check_content("shards_are_the_whole", b"".join(shards), expected.join_records(),
                           arguments)
        ends = np.cumsum([len(record) for record in expected.records])
        starts = np.searchsorted(ends, np.cumsum([len(shard) for shard in shards]), "right")
        self.check_promise("shard_divides_no_value", all(
            ranks[start - 1, 0] != ranks[start, 0] for start in starts if 0 < start < len(ranks)))

    def count_rule(self, command: str, rule: DuplicateRule) -> None:
        if rule != DuplicateRule():
            self.coverage["deduplications", command] += 1

    def _check_lookups(self, arguments: list[Any], expected: Table, key: Key) -> None:
        ranks = self.schema.compute_key_ranks(expected, key)
        for _ in range(3):
            index = self.generator.randrange(len(expected))
            fields = key[:self.generator.randint(1, len(key))]
            literal = ",".join(self.schema.columns[field.column_index].literals[
                expected.value_indexes[index, field.column_index]] for field in fields)
            matches = np.flatnonzero((ranks == ranks[index])[:, :len(fields)].all(axis=1))
            option, selection = self.generator.choice((
                ("--key", matches), ("--key", matches), ("--from", slice(matches[0], None)),
                ("--to", slice(matches[0]))))
            self.check_content("lookup", self.read_records(*arguments, option, literal),
                               expected[selection].join_records(), [*arguments, option, literal])

    def count_job_events(self) -> None:
        for job in self.run_json("status", *self.coordinator_option)["jobs"]:
            result = self.run_command("events", job["job_id"], *self.coordinator_option, "--json")
            self.coverage.update(("job_events", name) for name in {
                event["type"] for event in json.loads(result.stdout)["events"]})

    def check_cleanup(self, injector: ElasticFaultInjector) -> None:
        def list_leftovers() -> list[Any]:
            return injector.remove_forgotten_runs(self.storage.list_files(RUN_STORAGE_PATH) + [
                path for worker in self.cluster.workers for path in worker.list_run_files()])

        if injector.has_restored_state():  # A job that has succeeded since may be stopped again.
            for job in self.run_json("status", *self.coordinator_option)["jobs"]:
                if job["state"] in ("prepared", "failed"):
                    self.run_command("cancel", job["job_id"], *self.coordinator_option,
                                     statuses=(0, 1))
        with contextlib.suppress(AssertionError):
            wait_until(lambda: not list_leftovers(), "cleanup", CLEANUP_TIMEOUT_SECONDS)
        self.check_promise("no_run_outlives_its_job", not (paths := list_leftovers()), paths[:5])


def run_workload(workload_type: type[Workload], cluster: Cluster, seed: int,
                 duration_seconds: float, megabytes: float) -> collections.Counter:
    """Injects faults for at most `duration_seconds` on an empty `cluster`. Returns the coverage."""
    history_path = cluster.directory / "logs/history.jsonl"
    with open(history_path, "w") as file, ThreadPoolExecutor(1) as executor:
        history = History(file)
        workload = workload_type(cluster, history, seed, megabytes)
        injector = ElasticFaultInjector(cluster, history, random.Random(seed))
        # The proxy for S3 faults is slow, so only a fifth of the commands use it.
        workload.environments = [*4 * workload.environments, cluster.environment]
        workload.write_input()
        workload.coordinator_option = ["--coordinator", ",".join(workload.start_cluster(injector))]

        def run_clients() -> None:
            workload.run_clients()
            workload.count_job_events()

        clients = executor.submit(run_clients)
        injector.inject_faults(duration_seconds, clients.done)
        injector.supervise_until_done(clients)
        injector.supervise_until_done(executor.submit(workload.check_cleanup, injector))
        injector.record_process_health()
    events = read_history(history_path)
    process_history = IndexedHistory([event for event in events
                                      if event["type"] in ("memory", "crash")])
    for check in (check_memory_budget, check_no_crash):
        workload.check_promise(check.__name__, not (problems := list(check(process_history))),
                               problems)
    return workload.coverage + collections.Counter(
        ("faults", event["kind"]) for event in events if event["type"] == "fault")
